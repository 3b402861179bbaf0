package service

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"trunkline/internal/recording"
	"trunkline/internal/recording/replica"
	"trunkline/internal/sys/mono"
)

// batch has some pieces, by window.
type batch map[int]*piece

func (b batch) pieceAt(at time.Duration) *piece {
	window := recording.WindowOf(at)
	if b[window] == nil {
		b[window] = &piece{window: window}
	}
	return b[window]
}

func (b batch) add(at time.Duration, s recording.Sample) {
	p := b.pieceAt(at)
	s.At = at - recording.StartOf(p.window)
	p.samples, p.kept = append(p.samples, s), true
}

// flush hands the writer what lies before a time as pieces. What is new of the rest is their tail, which a slow disk goes without.
func (r *recorder) flush(before time.Duration) {
	r.noteStuck()
	pieces, tail, rest := batch{}, batch{}, []dated(nil)
	for i, s := range r.pending {
		at := r.timeOf(s.at)
		if at < before {
			pieces.add(at, s.Sample)
			continue
		}
		rest = append(rest, s)
		if i >= r.tailed {
			tail.add(at, s.Sample)
		}
	}
	r.pending, r.tailed = rest, len(rest)
	select {
	case r.tails <- tail:
	default:
	}
	r.ticks = slices.DeleteFunc(r.ticks, func(t tick) bool {
		at := r.timeOf(t.at)
		if at < before {
			p := pieces.pieceAt(at)
			p.kept, p.covered = p.kept || t.onAir, p.covered || t.informed || len(p.samples) > 0
		}
		return at < before
	})
	for window, p := range pieces {
		if p.covered && r.seams.Has(window) {
			p.ran = r.ranIn(window)
		}
	}
	if p := pieces[r.first]; p != nil && r.junior.Load() { // another has how it began
		p.covered = false
	}
	for _, window := range slices.Sorted(maps.Keys(pieces)) {
		p := pieces[window]
		repeats := r.repeater.Next(window, p.samples, p.kept && p.samples == nil, before == recording.Forever)
		p.samples, p.kept = append(p.samples, repeats...), p.kept || repeats != nil
		r.unsaved.add(p)
		select {
		case r.pieces <- p:
		default: // the disk is unfit, so other relays take over
			r.account(p, false)
		}
	}
}

// ranIn gives the part of a window in which it has had its sources.
func (r *recorder) ranIn(window int) *[2]time.Duration {
	return &[2]time.Duration{max(recording.StartOf(window), r.timeOf(r.readyAt)), min(recording.StartOf(window+1), r.timeOf(r.tickedAt))}
}

// noteStuck tells the ledger of a piece that the disk has long failed to take. A restart would leave no other trace of it.
func (r *recorder) noteStuck() {
	window, waits := r.unsaved.firstFrom(int(r.awaited.Load())) // a pause leaves windows with no piece
	if waits && len(r.pieces) > 0 && r.clock()-recording.StartOf(window) > settle && !r.stuck.Has(window) {
		r.stuck = recording.Window(window)
		r.Moderation.NoteTakenUp(r.info, window, false)
	}
}

// write has the ledger note a late recorder's first piece, since no other holder may ever hear of its copy.
func (r *recorder) write(ctx context.Context, late bool) {
	defer wake(r.woken)
	defer r.done.Store(true)
	whole := true // or the tails stay, for the next start
	for {
		select {
		case tail := <-r.tails:
			r.saveTails(tail)
		case p, more := <-r.pieces:
			if !more {
				if whole {
					r.held.DropTails()
				}
				_ = r.held.Save() // for what is lost, if the relay is stopping
				return
			}
			saved := p.kept && r.save(ctx, p)
			whole = whole && saved == p.kept
			r.account(p, saved)
			noted := saved && r.held.Save() == nil // what it has followed must outlast a crash
			r.trace(p)
			if time.Since(r.began) < absence {
				r.ruled.Store(true) // the past may have come, with its rulings
			}
			r.awaited.Store(max(r.awaited.Load(), int64(p.window+1)))
			if late && noted && p.covered { // a piece may add nothing, and then only the account shows it
				late = false
				r.Moderation.NoteTakenUp(r.info, p.window, true)
			}
		}
	}
}

// saveTails syncs one, and all that wait behind it.
func (r *recorder) saveTails(tail batch) {
	for range len(r.tails) {
		for window, later := range <-r.tails {
			p := tail.pieceAt(recording.StartOf(window))
			p.samples = append(p.samples, later.samples...)
		}
	}
	for window, p := range tail {
		_ = r.held.Append(window, p.samples) // the piece follows
	}
}

func (r *recorder) save(ctx context.Context, p *piece) bool {
	for tries := 0; ; tries++ {
		err := r.held.Add(p.window, slices.Clone(p.samples)) // which it sorts
		if err == nil || errors.Is(err, recording.ErrNotFound) {
			return err == nil
		}
		if tries == 0 {
			r.Log.Error("a recording cannot be saved on this disk", "meeting", r.info.Meeting, "recording", r.info.ID, "error", err)
		}
		if !mono.Sleep(ctx, steadily) {
			return false
		}
	}
}

func (r *recorder) account(p *piece, saved bool) {
	defer r.unsaved.remove(p)
	r.held.Update(func(m *replica.Meta) {
		window := recording.Window(p.window)
		if saved == p.kept {
			m.Followed = m.Followed.With(r.followedThrough(p.window))
		}
		switch {
		case p.kept && !saved:
			m.Merge(recording.Account{Lost: window})
		case p.ran != nil:
			m.Run(p.ran[0], p.ran[1])
			if p.covered {
				m.Close(window)
			}
		case p.covered:
			m.Cover(window)
		}
	})
}
