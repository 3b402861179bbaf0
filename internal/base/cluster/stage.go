package cluster

import (
	"fmt"
	"slices"
)

// Stage is where a relay stands in the cluster. Only an Active one is given data to keep, or sent clients.
type Stage uint8

// A relay is Joining until it has been heard over a link, and Leaving while it hands its data over.
// One that has Left may still have links. A Removed one is in no layout.
const (
	Active Stage = iota
	Joining
	Leaving
	Left
	Removed
)

var stageNames = []string{"active", "joining", "leaving", "left", "removed"}

func (s Stage) String() string { return stageNames[s] }

// MarshalText implements encoding.TextMarshaler.
func (s Stage) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Stage) UnmarshalText(text []byte) error {
	i := slices.Index(stageNames, string(text))
	if i < 0 {
		return fmt.Errorf("%q is no stage of a relay", text)
	}
	*s = Stage(i)
	return nil
}

// ActiveOf returns those of some relays that are Active, or are named too.
func ActiveOf(relays []Relay, too ...RelayID) []Relay {
	return slices.DeleteFunc(slices.Clone(relays), func(relay Relay) bool { return relay.Stage != Active && !slices.Contains(too, relay.ID) })
}

// CountMembers leaves out the relays that have left. Links go by a layout that keeps those of the file.
func CountMembers(relays []Relay) (count int) {
	for _, relay := range relays {
		if relay.Stage < Left {
			count++
		}
	}
	return count
}

// Only returns the layout of the relays that pass a test. A region with none goes with its trunks, so indexes may change.
func (l *Layout) Only(passes func(Relay) bool) *Layout {
	part, index := *l, map[int]int{}
	part.Regions, part.Trunks = nil, nil
	for i, region := range l.Regions {
		region.Relays = slices.DeleteFunc(slices.Clone(region.Relays), func(relay Relay) bool { return !passes(relay) })
		for j := range region.Relays {
			region.Relays[j].Region = len(part.Regions)
		}
		if len(region.Relays) > 0 {
			index[i], part.Regions = len(part.Regions), append(part.Regions, region)
		}
	}
	for _, trunk := range l.Trunks {
		a, hasA := index[trunk.Between[0]]
		if b, hasB := index[trunk.Between[1]]; hasA && hasB {
			trunk.Between = [2]int{a, b}
			part.Trunks = append(part.Trunks, trunk)
		}
	}
	return &part
}
