package service

import (
	"cmp"
	"context"
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/recording"
	"trunkline/internal/recording/replica"
)

// Pieces can wait for minutes at a thin trunk. Their summaries do not, so a copy soon knows which windows it must not vouch for.

// comparison follows the summaries of another holder's copy.
type comparison struct {
	lane
	// of is the copy as it was at a time, when nothing of it that was due remained to be compared. The job's lock guards these.
	of    replica.Meta
	at    time.Time
	whole bool // nothing else remained either

	// These belong to the round.
	fetched replica.Meta
	cursor  replica.Cursor
	early   recording.Manifest
}

func alike(a, b replica.Meta) bool { return a.Digest == b.Digest && slices.Equal(a.Short, b.Short) }

// compared reports whether another copy can have nothing to tell this one.
func (j *job) compared(own replica.Meta, other source) bool {
	c := j.chores.comparisons[other.ID]
	return own.Covers == nil && own.Short == nil || own.Taken[other.ID] == other.Meta.Digest && other.Meta.Short.Within(own.Covers) == nil ||
		c != nil && c.whole && alike(c.of, other.Meta)
}

func (j *job) startComparisons(ctx context.Context, p plan) {
	if j.chores.comparisons == nil {
		j.chores.comparisons = map[cluster.RelayID]*comparison{}
	}
	now := time.Now()
	for _, from := range p.sources {
		c := cmp.Or(j.chores.comparisons[from.ID], &comparison{at: now})
		j.chores.comparisons[from.ID] = c
		if j.compared(p.held.Meta(), from) {
			c.at = now
			continue
		}
		j.startRound(ctx, &c.lane, func(ctx context.Context) error {
			if err := j.compare(ctx, p, from, c); err != nil {
				return err
			}
			j.mu.Lock()
			defer j.mu.Unlock()
			c.of, c.at, c.whole = from.Meta, now, len(c.early) == 0
			return nil
		})
	}
}

func (j *job) compare(ctx context.Context, p plan, from source, c *comparison) error {
	changes := replica.Changes{Cursor: c.cursor}
	if !alike(c.fetched, from.Meta) {
		var err error
		changes, err = j.fetchChanges(ctx, from.ID, request{ID: j.info.ID, Since: c.cursor, Compares: true})
		if err != nil {
			return err
		}
	}
	pieces := follow(c.early, c.cursor, changes)
	isEarly := func(s recording.Summary) bool { return recording.StartOf(s.Window) >= p.until }
	due := slices.DeleteFunc(slices.Clone(pieces), isEarly)
	if err := cmp.Or(p.held.Seek(slices.Concat(due, changes.Sought)), p.held.Save()); err != nil {
		return err
	}
	c.fetched, c.cursor, c.early = from.Meta, changes.Cursor, slices.Clone(pieces[len(due):])
	return nil
}

// uncompared reports whether a copy in reach has had more for longer than a time, of which this one knows nothing.
func (j *job) uncompared(reach *reach, grace time.Duration) bool {
	held := j.held.Load()
	return held != nil && slices.ContainsFunc(j.sources(reach), func(s source) bool {
		c := j.chores.comparisons[s.ID]
		return c != nil && !s.Unfit && !j.compared(held.Meta(), s) && time.Since(c.at) >= grace
	})
}
