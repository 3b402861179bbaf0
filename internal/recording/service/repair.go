package service

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"trunkline/internal/base/cluster"
	"trunkline/internal/recording"
	"trunkline/internal/recording/replica"
)

const (
	// A relay fetches parallel pieces of one copy at a time.
	parallel = 4
	// shift bounds one round of repairs, so that the next goes by fresh news.
	shift = time.Minute
)

// reader follows another holder's copy.
type reader struct {
	cursor  replica.Cursor
	digest  uint64
	unseen  recording.Manifest // that has not been compared with this copy
	seen    recording.Windows
	unsaved recording.Windows // that have been taken from its memory
	losses  int               // this copy's, when the reader began
}

// repair takes what a chosen copy lacks from the others. Once all have stopped, and none has more, its account says how it is.
func (j *job) repair(ctx context.Context, p plan) error {
	err := cmp.Or(p.held.Recover(), j.seekTraces(p), p.held.Annul(j.Moderation.Overruled(j.info.Meeting)))
	if p.rank < 0 {
		return err
	}
	round, cancel := context.WithTimeout(ctx, shift)
	defer cancel()
	for _, from := range p.sources {
		r := j.chores.readerOf(from.ID, p.held.Meta().Losses)
		if failure := cmp.Or(j.takeUnsaved(round, p, from, r), j.takeFrom(round, p, from, r)); !from.Unfit {
			err = cmp.Or(failure, err)
		}
	}
	if round.Err() != nil {
		return context.Canceled // which is no fault
	}
	ends := err == nil && p.mayEnd
	if ends {
		var waits bool
		waits, err = j.eraseFromCopy(ctx, p.held)
		ends = !waits || p.readyFor > overlap // it renames pieces, which had better come first
	}
	p.held.Update(func(m *replica.Meta) {
		m.Close(p.unattended.Without(m.Lost))
		if ends && m.State != recording.Live && m.Lacking().Within(jointAccount(p.sources).Covers) == nil {
			m.State = m.Verdict()
		}
	})
	if p.readyFor > absence && p.held.Meta().State.Over() && j.Bucket == nil {
		p.held.Unload()
	}
	return err
}

func (c *chores) readerOf(id cluster.RelayID, losses int) *reader {
	if c.readers == nil {
		c.readers = map[cluster.RelayID]*reader{}
	}
	if r := c.readers[id]; r == nil || r.losses != losses {
		c.readers[id] = &reader{losses: losses}
	}
	return c.readers[id]
}

func (j *job) takeFrom(ctx context.Context, p plan, from source, r *reader) error {
	if p.held.Meta().Taken[from.ID] == from.Meta.Digest {
		r.note(p.held, func(m *replica.Meta) {
			m.Merge(recording.Account{Covers: from.Meta.Covers, Lost: from.Meta.Lost, Unattended: from.Meta.Unattended, Ran: from.Meta.Ran})
		})
		return nil
	}
	if r.digest != from.Meta.Digest {
		changes, err := j.fetchChanges(ctx, from.ID, request{ID: j.info.ID, Since: r.cursor})
		if err != nil {
			return err
		}
		r.unseen, r.cursor, r.digest = follow(r.unseen, r.cursor, changes), changes.Cursor, changes.Digest
	}
	for more := true; more; {
		var err error
		more, err = j.takePieces(ctx, p, from, r)
		if err != nil {
			return err
		}
		covers := from.Meta.Covers.Without(from.Meta.Pieces.Without(r.seen)).Without(r.unseen.Windows())
		r.note(p.held, func(m *replica.Meta) {
			m.Merge(recording.Account{Covers: covers, Lost: from.Meta.Lost, Unattended: from.Meta.Unattended, Ran: from.Meta.Ran})
			if len(r.unseen) == 0 {
				m.SetTaken(from.ID, r.digest)
			}
		})
	}
	return nil
}

// note changes the Meta, unless the copy has lost a piece since the reader began.
func (r *reader) note(held *replica.Replica, change func(*replica.Meta)) {
	held.Update(func(m *replica.Meta) {
		if m.Losses == r.losses {
			change(m)
		}
	})
}

// follow applies the changes since a cursor.
func follow(pieces recording.Manifest, since replica.Cursor, changes replica.Changes) recording.Manifest {
	if changes.Cursor.Epoch != since.Epoch {
		return changes.Pieces
	}
	for _, s := range changes.Pieces {
		pieces.Put(s)
	}
	return pieces
}

// takePieces takes the next few, and reports whether there were any.
func (j *job) takePieces(ctx context.Context, p plan, from source, r *reader) (bool, error) {
	var wanted []request
	seen := 0
	for ; seen < len(r.unseen) && len(wanted) < parallel && recording.StartOf(r.unseen[seen].Window) < p.until; seen++ {
		if spans, lacks, err := p.held.Lacks(r.unseen[seen]); err != nil {
			return false, err
		} else if lacks {
			wanted = append(wanted, excerptOf(j.info.ID, r.unseen[seen].Window, spans))
		}
	}
	if len(wanted) > 0 {
		if err := j.disk.CheckRoom(); err != nil {
			return false, err
		}
	}
	pieces, err := j.fetchAll(ctx, from, wanted)
	for i, piece := range pieces {
		if samples, damaged := recording.Parse(piece); damaged != nil {
			err = cmp.Or(err, damaged)
		} else if unsaved := p.held.Add(*wanted[i].Window, samples); unsaved != nil {
			return false, unsaved
		}
	}
	if err == nil {
		r.seen, r.unseen = r.seen.With(r.unseen[:seen].Windows()), slices.Clone(r.unseen[seen:])
	}
	return seen > 0, err
}

// fetchAll takes turns with the other finished recordings, of which a lost disk can leave hundreds to copy.
func (j *job) fetchAll(ctx context.Context, from source, wanted []request) ([][]byte, error) {
	if from.Meta.State.Over() && len(wanted) > 0 {
		if err := j.copying.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer j.copying.Release(1)
	}
	var fetches errgroup.Group
	pieces := make([][]byte, len(wanted))
	for i := range wanted {
		fetches.Go(func() (err error) {
			pieces[i], err = j.fetch(ctx, from.ID, wanted[i])
			return err
		})
	}
	return pieces, fetches.Wait()
}
