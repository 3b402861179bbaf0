package relay

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/membership"
	members "trunkline/internal/membership/service"
	"trunkline/internal/sys/durable"
)

// spare is a copy of the list of members outside the data directory. With it, the relays that could found a cluster
// know of those that have joined even if they all lose their disks, and wait for them.
type spare struct {
	path string // empty for a relay that founds nothing
	due  chan struct{}
}

func (r *Relay) placeSpare(dir string) {
	if r.joiner == nil || slices.Contains(r.founders(), r.name) {
		r.spare = spare{filepath.Join(dir, r.name+".members"), make(chan struct{}, 1)}
	}
}

func (r *Relay) readSpare() []byte {
	sealed, _ := os.ReadFile(r.spare.path) // there is none until a relay has joined
	return members.OpenSpare(r.cluster.Load().Keys(), sealed)
}

// renew follows a change of members or keys.
func (s *spare) renew() {
	select {
	case s.due <- struct{}{}:
	default:
	}
}

func (r *Relay) keepSpare(ctx context.Context) {
	for warned, last := false, r.spare.path == ""; !last; {
		last = ctx.Err() != nil
		var again <-chan time.Time
		if err := r.writeSpare(); err != nil {
			if !warned {
				r.log.Warn("only the data directory has the list of members: see --spare-dir", "cause", err)
			}
			warned, again = true, time.After(confirmEvery)
		}
		select {
		case <-again:
		case <-ctx.Done():
		case <-r.spare.due:
		}
	}
}

func (r *Relay) writeSpare() error {
	view, key := r.members.View(), r.cluster.Load().Key
	needed := slices.ContainsFunc(view.Roster.Members, func(m membership.Member) bool {
		return m.Stage < cluster.Left && !m.Listed && !slices.Contains(r.founders(), m.Name)
	})
	switch sealed, err := os.ReadFile(r.spare.path); {
	case view.Generation == 0, !needed && errors.Is(err, os.ErrNotExist):
		return nil
	case !needed:
		return os.Remove(r.spare.path)
	case bytes.Equal(members.OpenSpare([]cluster.Key{key}, sealed), view.Marshal()): // a write beside the file may set off another reload
		return nil
	}
	return cmp.Or(durable.MakeDir(filepath.Dir(r.spare.path)), durable.Replace(r.spare.path, r.members.Spare(key)))
}
