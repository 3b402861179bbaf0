package faults

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"trunkline/internal/lab/fleet"
	"trunkline/internal/lab/scenario"
)

// named returns the relay with this name, or -1.
func (d *director) named(name string) int {
	return slices.IndexFunc(d.names, func(r scenario.Relay) bool { return r.Name == name })
}

// resolve picks an event's victims. In a partition, a relay that is picked leaves the side that it
// was named on, so [[busiest], [east, west]] sets one relay apart from the rest.
func (d *director) resolve(f *fault, random *rand.Rand) {
	if f.Victim != "" {
		f.victim = d.pick(f.Victim, nil, random)
	}
	f.sides = make([][]int, len(f.Sides))
	var placed []int
	for _, byName := range []bool{false, true} {
		for i, side := range f.Sides {
			for _, name := range side {
				if byName != (d.named(name) >= 0) {
					continue
				}
				if relay := d.pick(name, placed, random); !slices.Contains(placed, relay) {
					placed, f.sides[i] = append(placed, relay), append(f.sides[i], relay)
				}
			}
		}
	}
}

// pick finds a relay by its name or its rank. It prefers those that are running and not yet taken,
// and draws among equals.
func (d *director) pick(victim string, taken []int, random *rand.Rand) int {
	if relay := d.named(victim); relay >= 0 {
		return relay
	}
	ranks := make([]int64, len(d.Relays))
	if victim != scenario.Random {
		ranks = d.Rank(victim)
	}
	order, best := random.Perm(len(d.Relays)), -1
	for _, relay := range order {
		if d.Relays[relay].State() == fleet.Running && !slices.Contains(taken, relay) && (best < 0 || ranks[relay] > ranks[best]) {
			best = relay
		}
	}
	if best < 0 {
		return order[0]
	}
	return best
}

// describe says in words what has just started or ended.
func (d *director) describe(f *fault) string {
	var what string
	switch f.Kind {
	case scenario.Partition:
		var sides []string
		for _, side := range f.sides {
			var names []string
			for _, relay := range side {
				names = append(names, d.names[relay].Name)
			}
			sides = append(sides, strings.Join(names, " "))
		}
		if what = "partition " + strings.Join(sides, " | "); f.OneWay {
			what = "one-way " + what
		}
	case scenario.SetTrunk:
		between := d.Scenario.Trunks[f.Trunk].Between
		what = fmt.Sprintf("trunk between %s and %s: %v", d.Scenario.Regions[between[0]].Name, d.Scenario.Regions[between[1]].Name, f.Set)
	default:
		if what = fmt.Sprintf("%s %s", f.Kind, f.record.Relay); f.Victim != f.record.Relay {
			what += " (" + f.Victim + ")"
		}
	}
	switch {
	case f.record.End == 0:
		return what
	case f.Kind == scenario.Crash || f.Kind == scenario.Drain:
		return fmt.Sprintf("restart %s, disk %s", f.record.Relay, f.Disk)
	}
	return "end of " + what
}
