package facts

import (
	"maps"
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/inspect"
	"trunkline/protocol"
)

// During an upgrade, a relay of the release before makes the events by polling. Each other relay notes which of its stays that one has
// reported. The first fold then goes on from its outbox, and adds only what it has missed.

// copyWithin is how long after a stay's end a relay may first see the stay in the poller's outbox.
const copyWithin = 10 * time.Second

// NotePolled writes a fact for each stay, open or lately closed, that a poller's outbox is first found to have.
func (r *Recorder) NotePolled(at Date, has func(meeting string, source protocol.SourceID) bool) {
	stays := slices.DeleteFunc(slices.AppendSeq(slices.Clone(r.closed), maps.Values(r.open)), func(s *stay) bool {
		return s.polled || !has(s.Meeting, s.about.source)
	})
	slices.SortFunc(stays, byNumber)
	for _, s := range stays {
		s.polled = !r.owes && r.append(fact{Kind: polled, At: at, Stay: s.Stay, Meeting: s.Meeting}) == nil
	}
}

// Mirror writes what has changed on a poller, as if it had happened here. With last, its senders may go on elsewhere.
// What the stream refuses is left to Flush.
func (r *Recorder) Mirror(at Date, on cluster.RelayID, presences []inspect.Presence, last bool) {
	var changes []inspect.Change
	incarnations := map[subject]uint32{}
	for _, p := range presences {
		if p.Clients > 0 {
			changes, incarnations[subject{p.Meeting, 0, on}] = append(changes, inspect.Change{Meeting: p.Meeting, Here: true}), 0
		}
		for _, s := range p.Sources {
			incarnations[subject{p.Meeting, s.ID, on}] = s.Incarnation
			if !s.Lost {
				changes = append(changes, inspect.Change{Meeting: p.Meeting, Source: &s, Here: true})
			}
		}
	}
	var ends []*stay
	for about, s := range r.open {
		if incarnation, stays := incarnations[about]; about.on == on && (!stays || incarnation != s.Incarnation) {
			ends = append(ends, s)
		}
	}
	slices.SortFunc(ends, byNumber)
	for _, s := range ends {
		_ = r.record(at, on, inspect.Change{Meeting: s.Meeting, Source: &inspect.Source{ID: s.about.source}, Moved: last})
	}
	for _, change := range changes {
		_ = r.record(at, on, change)
	}
}

// notePolled has a stay open no run, unless its relay is heard to have it still.
func (f *Fold) notePolled(meeting, key string) {
	s := *f.table.Spans[meeting][key]
	s.Polled = true
	if s.isOpen() {
		s.State, s.Until = dormant, max(s.From, f.table.Before)
	}
	f.put(meeting, key, &s)
}

// Import returns the table for a poller's outbox, whose last event has the date before. The receiver has had the starts
// in begun, and not their ends. Those go on for UnreachedFor, or as long as the facts say.
func Import(now, before Date, begun []Event) *Table {
	t := &Table{At: now, Before: before}
	for _, start := range begun {
		key := runKey(start.Source)
		t.set(start.Meeting, key, &span{State: running, Source: start.Source, From: before, Until: before, Due: now, StartID: start.ID, StartAt: before})
		t.set(start.Meeting, "imported "+key, &span{Source: start.Source, From: before, Until: before, Due: now.Add(UnreachedFor)})
	}
	return t
}
