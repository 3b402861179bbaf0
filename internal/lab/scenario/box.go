package scenario

import (
	"slices"

	"trunkline/internal/config/strictyaml"
)

// Box is an office relay. It is not among a scenario's Relays.
type Box struct {
	Name   string
	Office int // index in Scenario.Offices
}

// BoxNamed returns an index in Boxes, or -1.
func (s *Scenario) BoxNamed(name string) int {
	return slices.IndexFunc(s.Boxes, func(box Box) bool { return box.Name == name })
}

// Staff is how many attend from an office, in all meetings.
func (s *Scenario) Staff(office int) (count int) {
	for _, meeting := range s.Meetings {
		count += meeting.InOffices[office]
	}
	return count
}

// checkBoxEvents refuses the faults that the lab cannot cause to a box.
func (b *builder) checkBoxEvents(at strictyaml.Place) {
	for _, e := range b.Events {
		for _, name := range append(slices.Concat(e.Sides...), e.Victim) {
			if b.BoxNamed(name) >= 0 && !slices.Contains([]EventKind{Crash, Drain, Pause, Stutter, Isolate}, e.Kind) {
				b.lacks(at, "an office relay can crash, drain, pause, stutter or be isolated, and takes no "+string(e.Kind))
			}
		}
	}
}
