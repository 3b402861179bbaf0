package runner

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/linkaudit"
	"trunkline/internal/mono"
)

const (
	auditEvery = 200 * time.Millisecond
	// auditDelay is how far the audit stays behind, so that every loop of the shaper has told what
	// came before. A shaper that is later than this has made the run void.
	auditDelay = 400 * time.Millisecond
)

// linkWatch feeds the audit of links in the order of time. One goroutine uses it at a time, but
// any may read progress.
type linkWatch struct {
	run      *run
	auditor  *linkaudit.Auditor
	waiting  []linkaudit.Crossing
	ready    []linkaudit.Crossing
	progress atomic.Pointer[linkProgress]
}

type linkProgress struct {
	until    mono.Time
	ways     []linkaudit.WayFigures
	promises audit.Promises
}

func newLinkWatch(r *run, launch mono.Time) *linkWatch {
	w := &linkWatch{run: r, auditor: linkaudit.New(r.scenario, launch)}
	if r.GuestMeeting != "" {
		w.auditor.AllowGuests(r.GuestMeeting)
	}
	w.publish(launch)
	return w
}

func (w *linkWatch) catchUp() error { return w.feed(audit.Now().Add(-auditDelay)) }

// feed judges the crossings before an instant, as far as the clients' side of them is known.
func (w *linkWatch) feed(until mono.Time) error {
	facts, known, err := w.run.crowd.Facts()
	if err != nil {
		return err
	}
	until = min(until, known)
	w.auditor.SetTimeline(w.run.currentTimeline())
	w.auditor.Learn(facts)

	all := w.run.shaper.Collect(w.waiting)
	w.waiting, w.ready = all[:0], w.ready[:0]
	for i := range all {
		if all[i].At < until {
			w.ready = append(w.ready, all[i])
		} else {
			w.waiting = append(w.waiting, all[i])
		}
	}
	slices.SortFunc(w.ready, func(a, b linkaudit.Crossing) int { return cmp.Compare(a.At, b.At) })
	for i := range w.ready {
		w.auditor.Observe(&w.ready[i])
	}
	w.auditor.Advance(until)
	w.publish(until)
	return nil
}

func (w *linkWatch) publish(until mono.Time) {
	progress := &linkProgress{until: until, ways: w.auditor.Ways(), promises: audit.NewPromises()}
	progress.promises.Merge(w.auditor.Promises())
	w.progress.Store(progress)
}

// finish judges all that entered a link before the run's end. The crowd must have finished.
func (w *linkWatch) finish(end mono.Time) (*linkaudit.Figures, error) {
	time.Sleep(end.Add(auditDelay).Sub(audit.Now()))
	if err := w.feed(end); err != nil {
		return nil, err
	}
	return w.auditor.Finish(end), nil
}
