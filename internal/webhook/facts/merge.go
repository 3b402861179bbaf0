package facts

import (
	"maps"

	"trunkline/protocol"
)

// Fork is one of two tables that have gone on apart.
type Fork struct {
	*Table
	// Has reports whether it descends from the fold of a step.
	Has func(step uint64) bool
}

// Merge adds the runs and stays that only another table has. An open stay goes on only if its relay restates it within UnreachedFor.
// A run that either has ended is over, so what is left of it starts anew. dropped is told of each that was running here.
func (t Fork) Merge(now Date, other Fork, dropped func(meeting string, source protocol.SourceID)) {
	theirs := Fork{&Table{}, other.Has}
	theirs.Apply(other.Table)
	theirs.dropEndedBy(t, func(string, protocol.SourceID) {})
	t.dropEndedBy(other, dropped)
	t.learnEnds(other.Table)
	t.unsettled = nil
	for meeting, spans := range theirs.Spans {
		for key, s := range spans {
			if t.Spans[meeting][key] != nil || s.State == dormant {
				continue
			}
			added := *s
			if s.isOpen() {
				added.Until, added.Due, added.Guessed = max(s.From, other.At), now.Add(UnreachedFor), true
				t.askToRestate(s.Writer, 0)
			}
			t.set(meeting, key, &added)
		}
	}
}

// learnEnds takes the ends of stays from a table that has read as much of their relays' facts, which may since have been trimmed.
func (t *Table) learnEnds(other *Table) {
	for meeting, spans := range t.Spans {
		for key, s := range spans {
			theirs, read := other.Spans[meeting][key], other.cursorOf(s.Writer)
			closed := theirs != nil && theirs.State == staying && !theirs.isOpen() && !theirs.Guessed
			switch {
			case read.Gap || read.At < t.cursorOf(s.Writer).At:
			case s.State == dormant && (closed || theirs == nil):
				t.set(meeting, key, nil)
				t.tidy(meeting, key)
			case closed:
				t.set(meeting, key, theirs)
			}
		}
	}
}

func (t Fork) dropEndedBy(other Fork, dropped func(meeting string, source protocol.SourceID)) {
	for meeting, spans := range t.Spans {
		for key, run := range maps.Clone(spans) {
			theirs := other.Spans[meeting][key]
			if run.State != running || run.Step == 0 || !other.Has(run.Step) || theirs != nil && theirs.StartID == run.StartID {
				continue
			}
			for stay, s := range spans {
				if s.isStay() && s.sourceID() == run.sourceID() && s.From <= run.Due {
					t.set(meeting, stay, t.unreported(other.Table, s, other.Spans[meeting][stay]))
					t.tidy(meeting, stay)
				}
			}
			t.set(meeting, key, nil)
			t.tidy(meeting, key)
			dropped(meeting, run.sourceID())
		}
	}
}

// unreported is what is left of a stay whose run another table has ended, or nil. theirs is that one's copy, if it has one.
func (t *Table) unreported(other *Table, s, theirs *span) *span {
	rest, read := *s, other.cursorOf(s.Writer)
	switch {
	case s.State == presumed:
		rest.State = dormant
	case !s.isOpen():
		return nil
	case theirs != nil:
		return theirs
	case s.From <= read.Forgotten:
		rest.takeUpAt(read.Forgotten)
	case read.At > t.cursorOf(s.Writer).At:
		return nil
	}
	return &rest
}
