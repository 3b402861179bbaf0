package service

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/membership"
	"trunkline/internal/store/consensus"
)

// readAgain is the pause between two tries of a disk that cannot be read.
const readAgain = 500 * time.Millisecond

var errNoRefill = errors.New("not all run with whole disks: start those that `trunkline status` misses, or if they are gone for good run `trunkline recover`")

// AwaitRefill returns once read succeeds, or has failed twice and a relay says that the others can refill this one.
func (c Client) AwaitRefill(ctx context.Context, self membership.Member, log *slog.Logger, read func() error) error {
	if err := read(); err == nil {
		return nil
	} else if len(c.URLs) == 0 {
		return fmt.Errorf("no other relay is known: %w", err)
	}
	var unsure []string // to each relay that has answered since the last refusal
	turn := rand.IntN(len(c.URLs))
	return retry(ctx, log, "waiting for a log that cannot be read", readAgain, func() (bool, error) {
		unread := read()
		if unread == nil {
			return true, nil
		}
		turn = (turn + 1) % len(c.URLs)
		_, err := Client{c.Key, c.URLs[turn : turn+1]}.ask(ctx, application{Damaged: &self}, func(reply *answer) error {
			if !reply.Refills {
				unsure = nil
				return errNoRefill
			}
			unsure = slices.DeleteFunc(reply.Unsure, func(name string) bool { return len(unsure) > 0 && !slices.Contains(unsure, name) })
			if len(unsure) > 0 {
				return errNoRefill
			}
			return nil
		})
		return err == nil, fmt.Errorf("%w; other relays cannot refill it yet: %w", unread, err)
	})
}

// Spare is the list of members, sealed so that no other cluster takes it.
func (s *Service) Spare(key cluster.Key) []byte {
	return seal(key, s.View().Marshal(), []byte(LogPath))
}

// OpenSpare gives what Open takes, or nil unless it is the Spare of a cluster with these keys.
func OpenSpare(keys []cluster.Key, sealed []byte) (spare []byte) {
	for _, key := range keys {
		if unseal(key, sealed, []byte(LogPath), &spare) {
			break
		}
	}
	return spare
}

// RosterIn reads what OpenSpare gave.
func RosterIn(spare []byte) *membership.Roster {
	snapshot, _ := consensus.ParseSnapshot(spare) // or it has no members
	return membership.ParseRoster(snapshot.State)
}
