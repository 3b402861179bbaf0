package service

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"trunkline/internal/base/cluster"
	"trunkline/internal/recording"
)

// A relay's file may be old or mistyped. So it hides a recording by its own Keep, but removes it only by the longest in the cluster.

type longestKeep struct {
	turn    *semaphore.Weighted // guards the rest
	askedAt time.Time
	keep    time.Duration
}

// hasExpired takes the word of every relay in reach, which must be more than half of them.
func (s *Service) hasExpired(ctx context.Context, info recording.Info) bool {
	if s.longest.turn.Acquire(ctx, 1) != nil {
		return false
	}
	defer s.longest.turn.Release(1)
	if time.Since(s.longest.askedAt) > steadily {
		s.longest.keep = s.askKeep(ctx)
		s.longest.askedAt = time.Now()
	}
	return s.Moderation.SteadyDate().Sub(info.Started) > s.longest.keep
}

func (s *Service) askKeep(ctx context.Context) (longest time.Duration) {
	reach := s.reach.Load()
	keeps := make([]time.Duration, len(reach.relays))
	var all sync.WaitGroup
	for i, relay := range reach.relays {
		all.Go(func() {
			statuses, _ := s.ask(ctx, relay.ID, question{}) // or it is zero
			keeps[i] = statuses[0].Keep
		})
	}
	all.Wait()
	for _, keep := range keeps {
		if keep == 0 || reach.missing() >= cluster.CountMembers(reach.relays) {
			return recording.Forever
		}
		longest = max(longest, keep)
	}
	return longest
}

// keptElsewhere reports whether a relay in reach would still keep a recording, or has yet to say.
func (j *job) keptElsewhere(reach *reach) bool {
	if j.Moderation.Deleted(j.info.Meeting, j.info.ID) {
		return false
	}
	age := j.Moderation.SteadyDate().Sub(j.info.Started)
	j.Service.mu.Lock()
	defer j.Service.mu.Unlock()
	return slices.ContainsFunc(reach.relays, func(relay cluster.Relay) bool {
		theirs, heard := j.outlets[relay.ID]
		return relay.ID != j.Self && (!heard || theirs.Keep == 0 || theirs.Keep >= age)
	})
}

// mayRemove reports whether the copy of a recording that is gone may be removed.
func (j *job) mayRemove() bool {
	if j.held.Load() == nil || j.Moderation.Deleted(j.info.Meeting, j.info.ID) || time.Since(j.expiredAt) < lingerFor {
		return true
	}
	j.running.Go(func() {
		if j.hasExpired(j.stopping, j.info) {
			j.mu.Lock()
			defer j.mu.Unlock()
			j.expiredAt = time.Now()
			wake(j.woken)
		}
	})
	return false
}
