package service

import (
	"cmp"
	"context"
	"sync"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/recording"
	"trunkline/internal/recording/replica"
)

const (
	// A relay fetches so many pieces of one copy at a time: more while they come promptly, and fewer while they do not.
	leastWidth, mostWidth = 4, 32
	promptly              = 2 * time.Second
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
	width   int
	onDisk  recording.Windows // that the other holder has had its disk for
}

// repair takes what a chosen copy lacks from the others. Once all have stopped, and none has more, its account says how it is.
func (j *job) repair(ctx context.Context, p plan) error {
	err := cmp.Or(p.held.Recover(), j.missUnmet(p), j.seekTraces(p))
	if p.rank < 0 {
		return err
	}
	round, cancel := context.WithTimeout(ctx, shift)
	defer cancel()
	for _, from := range p.sources {
		r := j.chores.readerOf(from.ID, p.held.Meta().Losses)
		r.onDisk = j.onDiskOf(from.ID, j.info)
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
		c.readers[id] = &reader{losses: losses, width: leastWidth}
	}
	return c.readers[id]
}

func (j *job) takeFrom(ctx context.Context, p plan, from source, r *reader) error {
	if p.held.Meta().Taken[from.ID] == from.Meta.Digest {
		r.note(p.held, func(m *replica.Meta) {
			m.Merge(from.account())
			r.hear(m, from, nil)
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
	defer r.note(p.held, func(m *replica.Meta) {
		r.vouch(m, from)
		if len(r.unseen) == 0 {
			m.SetTaken(from.ID, r.digest)
		}
	})
	return j.takePieces(ctx, p, from, r)
}

// account is what another copy takes of its own. What it only seeks is not lost: the other may have it, or else seeks it too.
func (s source) account() recording.Account {
	account := s.Meta.Account
	account.End, account.Lost = recording.End{}, account.Lost.Without(s.Meta.Short)
	return account
}

// vouch takes the other copy's account of the windows whose pieces have been seen.
func (r *reader) vouch(m *replica.Meta, from source) {
	account, unseen := from.account(), from.Meta.Pieces.Without(r.seen).With(r.unseen.Windows())
	account.Covers = account.Covers.Without(unseen)
	m.Merge(account)
	r.hear(m, from, unseen)
}

// hear ends the doubt about the other holder, but for the windows of which it has more, or may yet save more.
func (r *reader) hear(m *replica.Meta, from source, unseen recording.Windows) {
	saved := r.onDisk.Without(unseen).Without(from.Unsaved)
	if from.Running > 0 || from.Meta.State == recording.Live {
		saved = saved.Within(recording.Before(from.Meta.Covers.End()))
	}
	m.Hear(from.Name, saved)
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

// arrival is what a copy lacks of another's piece.
type arrival struct {
	samples []recording.Sample
	took    time.Duration
	err     error
}

// takePieces takes those that are due, oldest first, and keeps the next on their way meanwhile.
func (j *job) takePieces(ctx context.Context, p plan, from source, r *reader) error {
	var fetches sync.WaitGroup
	defer fetches.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var coming []chan arrival // for the first of unseen; nil for a piece that adds nothing
	for {
		for next := len(coming); next < min(r.width, len(r.unseen)) && recording.StartOf(r.unseen[next].Window) < p.until; next++ {
			spans, lacks, err := p.held.Lacks(r.unseen[next])
			var arrives chan arrival
			if lacks {
				arrives, err = make(chan arrival, 1), j.disk.CheckRoom()
			}
			if err != nil {
				return err
			} else if wanted, share := excerptOf(j.info.ID, r.unseen[next].Window, spans), mostWidth/r.width; lacks {
				fetches.Go(func() { arrives <- j.fetchPiece(ctx, from, wanted, share) })
			}
			coming = append(coming, arrives)
		}
		if len(coming) == 0 {
			return nil
		}
		if err := r.takeNext(p.held, from, coming[0]); err != nil {
			return err
		}
		coming = coming[1:]
	}
}

func (r *reader) takeNext(held *replica.Replica, from source, arrives chan arrival) error {
	window := r.unseen[0].Window
	if arrives != nil {
		a := <-arrives
		r.width = min(mostWidth, r.width+2)
		if a.took > promptly || a.err != nil {
			r.width = max(leastWidth, r.width/2-1)
		}
		if a.err != nil {
			return a.err
		} else if err := held.Add(window, a.samples); err != nil {
			return err
		}
		defer r.note(held, func(m *replica.Meta) { r.vouch(m, from) })
	}
	r.seen, r.unseen = r.seen.With(recording.Window(window)), r.unseen[1:]
	return nil
}

// fetchPiece takes a share of what the finished recordings may fetch together. A lost disk can leave hundreds to copy.
func (j *job) fetchPiece(ctx context.Context, from source, wanted request, share int) arrival {
	if from.Meta.State.Over() {
		if err := j.copying.Acquire(ctx, int64(share)); err != nil {
			return arrival{err: err}
		}
		defer j.copying.Release(int64(share))
	}
	began := time.Now()
	piece, unread := j.fetch(ctx, from.ID, wanted)
	samples, damaged := recording.Parse(piece)
	return arrival{samples, time.Since(began), cmp.Or(unread, damaged)}
}
