package webhook

import (
	"context"
	"slices"
	"time"

	"trunkline/internal/config/cluster"
	"trunkline/internal/ops/admin"
	"trunkline/protocol"
)

// Relays that reach no majority still hold meetings. The first of them notes those, and gives that to the next reporter
// with its vote. The rest may have reported meanwhile, and senders may have moved to them. So only what the book
// has never heard of is entered.

// aside is what a relay saw while it reached no majority.
type aside struct {
	// After is an event from before it began.
	After  string  `json:"after"`
	Events []Event `json:"events"`

	seen   *book
	warned bool
}

// subject is what an event is about: a source, or else a meeting.
type subject struct {
	meeting string
	source  protocol.SourceID
}

func (e Event) subject() subject {
	if e.Source == nil {
		return subject{meeting: e.Meeting}
	}
	return subject{e.Meeting, e.Source.ID}
}

// leadsMinority reports whether it falls to this relay to note what no reporter sees.
func (r *Reporter) leadsMinority(reachable []cluster.Relay) bool {
	most := r.isMost(reachable)
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.first && !most && r.followed().ID == 0
}

func (r *Reporter) lookAside(ctx context.Context) {
	r.stepDown()
	r.mu.Lock()
	after := r.book.settled()
	r.mu.Unlock()
	meetings, coverage := r.config.Meetings(ctx)
	if r.isMost(r.config.Reachable()) { // the cut has healed meanwhile, and a sender who had moved would seem to begin anew
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.waiting.aside == nil {
		r.waiting.aside = &aside{After: after, seen: &book{Meetings: map[string]*meeting{}}}
	}
	a := r.waiting.aside
	a.seen.observe(time.Now(), meetings, coverage)
	a.Events = a.seen.Queue
	if !a.warned && slices.ContainsFunc(a.Events, r.book.lacks) {
		a.warned = true
		r.config.Log.Warn("webhook events wait, since most relays are out of reach", "count", len(coverage.Unreached))
	}
}

// settled is the last event that was sent, or else the last of all. One that still waits may be in no later book.
func (b *book) settled() string {
	if sent := b.recentlySent(); len(sent) > 0 {
		return sent[len(sent)-1].ID
	}
	return b.Last
}

// asides is this relay's, and its voters'. The caller holds the lock.
func (r *Reporter) asides(replies []*reply) []*aside {
	all := []*aside{r.waiting.aside}
	for _, theirs := range replies {
		all = append(all, theirs.Aside)
	}
	return slices.DeleteFunc(all, func(a *aside) bool { return a == nil || len(a.Events) == 0 })
}

// enterAsides begins a term. unused says that there was no book before it. The caller holds the lock.
func (r *Reporter) enterAsides(asides []*aside, running []*admin.Meeting, unused bool) {
	for _, a := range asides {
		switch missed, remembered := r.book.since(a.After); {
		case remembered:
			r.book.enterAside(a.Events, missed, running)
		case unused:
			r.book.enterAside(a.Events, r.book.recent, running)
		case slices.ContainsFunc(a.Events, r.book.lacks):
			r.config.Log.Warn("webhook events from beyond a cut are dropped, since they may have been reported", "count", len(a.Events))
		}
	}
}

// enterAside adds the noted events about what is neither in the book, nor in the events that their relay has missed.
func (b *book) enterAside(noted, missed []Event, running []*admin.Meeting) {
	told, runs, last := map[subject]bool{}, map[subject]bool{}, map[subject]int{}
	for _, event := range missed {
		told[event.subject()] = true
	}
	for i, event := range noted {
		last[event.subject()] = i
		if m := b.Meetings[event.Meeting]; m != nil && (event.Source == nil || m.Sources[event.Source.ID] != nil) {
			told[event.subject()] = true
		}
	}
	for _, m := range running {
		runs[subject{meeting: m.Name}] = true
		for _, s := range m.Sources {
			runs[subject{m.Name, s.ID}] = true
		}
	}
	newest := b.At
	for i, event := range noted {
		about := event.subject()
		moved := runs[about] && last[about] == i && (event.Type == MeetingEnded || event.Type == SourceEnded)
		if !told[about] && !moved && b.lacks(event) {
			b.add(event.Time, event.Type, event.Meeting, event.Source)
		}
	}
	if newest.After(b.At) {
		b.At = newest
	}
}
