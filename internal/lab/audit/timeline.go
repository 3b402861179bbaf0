package audit

import (
	"fmt"
	"slices"
	"time"

	"trunkline/internal/lab/scenario"
	"trunkline/internal/sys/mono"
)

const (
	// Settling is how long after an event starts or ends the run is not in steady state.
	Settling = 3 * time.Second
	// TrunkSettling is how long after a trunk event ends the run is not calm.
	TrunkSettling = 5 * time.Second
	// PlayAge is how much older than the floor allows a frame is when it no longer plays.
	PlayAge = 1500 * time.Millisecond
)

// Event is a scenario's event as it really happened.
type Event struct {
	Index int // in Scenario.Events, or beyond them for one that was asked for during the run
	Kind  scenario.EventKind
	Relay string     // the victim of a crash, pause, isolation or drain
	Sides [][]string // of a partition: names of relays, with victims resolved
	What  string     // in words, as it started
	Start mono.Time
	End   mono.Time // the restart, or the end of the fault; zero while it lasts

	Unplanned *scenario.Event // the details of one that the scenario does not have
}

// Stated returns the event's details.
func (e Event) Stated(s *scenario.Scenario) *scenario.Event {
	if e.Unplanned != nil {
		return e.Unplanned
	}
	return &s.Events[e.Index]
}

// InForce reports whether e has started and not ended at t.
func (e Event) InForce(t mono.Time) bool { return e.Start <= t && (e.End == 0 || t < e.End) }

// Timeline is what has happened so far. It is a value: With returns a new one, so goroutines can
// share it. Checks learn of an event a moment after its instant, and should judge with some delay.
type Timeline struct {
	Launch mono.Time // when the first client began to join
	Start  mono.Time // when every first join was answered; zero until then
	Events []Event   // in the order that they started
	Stops  []Stop    // known only when the run is over
	Stalls []Stop    // likewise: the stops that a simulator adds to the scenario's
}

// With returns the timeline with event added, or replacing the one with the same Index.
func (l Timeline) With(event Event) Timeline {
	l.Events = slices.Clone(l.Events)
	if i := slices.IndexFunc(l.Events, func(e Event) bool { return e.Index == event.Index }); i >= 0 {
		l.Events[i] = event
	} else {
		l.Events = append(l.Events, event)
	}
	return l
}

// Steady reports whether all of the time from one instant to another is in steady state.
func (l Timeline) Steady(from, to mono.Time) bool {
	for _, event := range l.Events {
		if overlaps(from, to, event.Start, event.Start.Add(Settling)) ||
			event.End != 0 && overlaps(from, to, event.End, event.End.Add(Settling)) {
			return false
		}
	}
	return true
}

// Calm reports whether all of the time from one instant to another is in steady state, with no
// trunk event in force or lately ended.
func (l Timeline) Calm(from, to mono.Time) bool {
	for _, event := range l.Events {
		until := mono.Never
		if event.End != 0 {
			until = event.End.Add(TrunkSettling)
		}
		if event.Kind == scenario.SetTrunk && overlaps(from, to, event.Start, until) {
			return false
		}
	}
	return l.Steady(from, to)
}

// Stamp writes an instant for an example: the time into the run, or into the joining before it.
func (l Timeline) Stamp(t mono.Time) string {
	if l.Start == 0 || t < l.Start {
		return fmt.Sprintf("joining+%.3fs", t.Sub(l.Launch).Seconds())
	}
	return fmt.Sprintf("%.3fs", t.Sub(l.Start).Seconds())
}

func overlaps(from, to, start, until mono.Time) bool { return from < until && to >= start }

// Stop is a time in which a throttled relay was stopped, because it had used its whole quota.
type Stop struct {
	Relay int // its place in Scenario.Relays
	Span
}
