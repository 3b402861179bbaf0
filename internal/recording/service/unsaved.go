package service

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"trunkline/internal/recording"
	"trunkline/internal/recording/replica"
)

// If all recorders' disks fail together, only their memory has what came before their successors began. Those take it from there.

// unsaved has the pieces that wait for the disk.
type unsaved struct {
	mu     sync.Mutex
	pieces []*piece
}

func (u *unsaved) add(p *piece) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.pieces = append(u.pieces, p)
}

func (u *unsaved) remove(p *piece) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.pieces = slices.DeleteFunc(u.pieces, func(other *piece) bool { return other == p })
}

// firstFrom gives the first window from one on that has a piece.
func (u *unsaved) firstFrom(window int) (first int, found bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if i := slices.IndexFunc(u.pieces, func(p *piece) bool { return p.window >= window }); i >= 0 {
		return u.pieces[i].window, true
	}
	return 0, false
}

// windows gives those that they will cover, and of those the ones that will have no piece.
func (u *unsaved) windows() (covered, silent recording.Windows) {
	u.mu.Lock()
	defer u.mu.Unlock()
	var kept recording.Windows
	for _, p := range u.pieces {
		if p.covered {
			covered = covered.With(recording.Window(p.window))
		}
		if p.kept {
			kept = kept.With(recording.Window(p.window))
		}
	}
	return covered, covered.Without(kept)
}

func (u *unsaved) piece(window int) ([]byte, error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	var samples []recording.Sample
	err := recording.ErrChanged
	for _, p := range u.pieces {
		if p.window == window {
			samples, err = append(samples, p.samples...), nil
		}
	}
	return recording.Encode(samples), err
}

// takeUnsaved takes each once, even if this copy covers it: a successor has no picture at first.
func (j *job) takeUnsaved(ctx context.Context, p plan, from source, r *reader) error {
	for window := range from.Unsaved.Within(recording.Before(p.until)).Without(r.unsaved).All() {
		if !from.Silent.Has(window) {
			if err := j.disk.CheckRoom(); err != nil {
				return err
			}
			piece, unread := j.fetch(ctx, from.ID, request{ID: j.info.ID, Window: &window, Unsaved: true})
			samples, damaged := recording.Parse(piece)
			if err := cmp.Or(unread, damaged); err != nil {
				return err
			}
			if err := p.held.Add(window, samples); err != nil {
				return err
			}
		}
		r.unsaved = r.unsaved.With(recording.Window(window))
		r.note(p.held, func(m *replica.Meta) { m.Cover(recording.Window(window)) })
	}
	return nil
}
