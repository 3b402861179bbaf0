package runner

import (
	"context"
	"encoding/gob"
	"sync/atomic"
	"time"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/hosts"
	"trunkline/internal/lab/linkaudit"
	"trunkline/internal/sys/mono"
)

const (
	auditEvery = 200 * time.Millisecond
	// auditDelay is how far the audit stays behind, so that every loop of the shaper has told what
	// came before. A shaper that is later than this has made the run void.
	auditDelay = 400 * time.Millisecond
)

// sightings are what one host saw since its last ones. With those, they are complete up to an instant.
type sightings struct {
	Facts     linkaudit.Facts
	Crossings []linkaudit.Crossing
	Until     mono.Time // mono.Never in the last
}

// linkWatch passes this host's sightings to the first host, where it feeds those of all to the audit
// of links in the order of time. One goroutine uses it at a time, but any may read progress.
type linkWatch struct {
	run      *run
	first    *gob.Encoder       // to the first host; nil on that one
	auditor  *linkaudit.Auditor // nil on the others
	own      []linkaudit.Crossing
	inbox    *inbox
	progress atomic.Pointer[linkProgress]
}

type linkProgress struct {
	until    mono.Time
	ways     []linkaudit.WayFigures
	promises audit.Promises
}

func newLinkWatch(ctx context.Context, r *run, launch mono.Time) (*linkWatch, error) {
	conns, err := r.group.Spokes(ctx, hosts.ForSightings)
	if err != nil {
		return nil, err
	}
	w := &linkWatch{run: r}
	w.progress.Store(&linkProgress{until: launch})
	if r.group.Self != hosts.First {
		w.first = gob.NewEncoder(conns[hosts.First])
		return w, nil
	}
	w.auditor, w.inbox = linkaudit.New(r.scenario, launch), newInbox(r.group.Count(), launch)
	if r.GuestMeeting != "" {
		w.auditor.AllowGuests(r.GuestMeeting)
	}
	for host, conn := range conns {
		go func() { r.group.Lose(host, w.receive(host, gob.NewDecoder(conn))) }()
	}
	w.publish(launch)
	return w, nil
}

func (w *linkWatch) receive(host int, decoder *gob.Decoder) error {
	for seen := (sightings{}); ; {
		clear(seen.Crossings) // gob leaves alone the fields that are zero in what it reads
		seen = sightings{Crossings: seen.Crossings[:0]}
		if err := decoder.Decode(&seen); err != nil {
			return err
		}
		w.inbox.add(host, seen)
	}
}

func (w *linkWatch) catchUp() error {
	seen, err := w.look()
	if err == nil {
		w.pass(seen)
		w.judge(mono.Never)
	}
	return err
}

func (w *linkWatch) look() (sightings, error) {
	until := audit.Now().Add(-auditDelay)
	facts, known, err := w.run.crowd.Facts()
	w.own = w.run.shaper.Collect(w.own[:0])
	return sightings{Facts: facts, Crossings: w.own, Until: min(until, known)}, err
}

func (w *linkWatch) pass(seen sightings) {
	if w.auditor != nil {
		w.inbox.add(hosts.First, seen)
	} else if err := w.first.Encode(seen); err != nil {
		w.run.group.Lose(hosts.First, err)
	}
}

// judge audits the crossings before an end, as far as every host's side of them is known.
func (w *linkWatch) judge(end mono.Time) {
	if w.auditor != nil {
		w.auditor.SetTimeline(w.run.currentTimeline())
		w.publish(w.inbox.feed(w.auditor, end))
	}
}

func (w *linkWatch) publish(until mono.Time) {
	progress := &linkProgress{until: until, ways: w.auditor.Ways(), promises: audit.NewPromises()}
	progress.promises.Merge(w.auditor.Promises())
	w.progress.Store(progress)
}

// finish judges all that entered a link before the run's end, and returns the figures on the first
// host. The crowd must have stopped.
func (w *linkWatch) finish(end mono.Time) (*linkaudit.Figures, error) {
	time.Sleep(end.Add(auditDelay).Sub(audit.Now()))
	seen, err := w.look()
	seen.Until = mono.Never
	w.pass(seen)
	if err != nil || w.auditor == nil {
		return nil, err
	}
	for w.inbox.complete() != mono.Never && w.run.group.Err() == nil {
		time.Sleep(auditEvery)
	}
	w.judge(end)
	return w.auditor.Finish(w.progress.Load().until), nil
}
