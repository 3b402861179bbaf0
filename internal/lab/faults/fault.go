package faults

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/lab/shaper"
)

// Fault is an event with its instant and its victims resolved. It does no I/O, so a simulation can use it too.
type Fault struct {
	*scenario.Event
	Due    time.Duration // from the run's start, or from the first join
	Relay  int           // the victim, once it has begun
	Box    int           // the victim in its place, or -1
	Record audit.Event

	scenario *scenario.Scenario
	names    []scenario.Relay
	random   *rand.Rand
	sides    [][]int
}

// Census is what victims are chosen by.
type Census struct {
	// Rank gives each relay's claim to be a victim such as busiest. The highest that runs is chosen.
	Rank    func(victim string) []int64
	Running func(relay int) bool
}

// Plan draws the instant of one of a scenario's events.
func Plan(s *scenario.Scenario, index int) *Fault { return plan(s, audit.Event{Index: index}) }

func plan(s *scenario.Scenario, record audit.Event) *Fault {
	f := &Fault{Event: record.Stated(s), Record: record, scenario: s, names: s.Relays(), random: rand.New(rand.NewPCG(s.Seed, uint64(record.Index)))}
	f.Box = s.BoxNamed(f.Victim)
	draw := f.random.Float64()
	if f.Sibling > 0 {
		draw = rand.New(rand.NewPCG(s.Seed, uint64(record.Index-f.Sibling))).Float64()
	}
	f.Due, f.Record.Kind = f.At+time.Duration(draw*float64(f.Within)), f.Kind
	return f
}

// named returns the relay with this name, or -1.
func (f *Fault) named(name string) int {
	return slices.IndexFunc(f.names, func(r scenario.Relay) bool { return r.Name == name })
}

// Resolve picks the victims. In a partition, a relay that is picked leaves the side that it
// was named on, so [[busiest], [east, west]] sets one relay apart from the rest.
func (f *Fault) Resolve(census Census) {
	if f.Box >= 0 {
		f.Record.Relay = f.Victim
	} else if f.Victim != "" {
		f.Relay = f.pick(f.Victim, nil, census)
		f.Record.Relay = f.names[f.Relay].Name
	}
	f.sides = make([][]int, len(f.Sides))
	var placed []int
	for _, byName := range []bool{false, true} {
		for i, side := range f.Sides {
			for _, name := range side {
				if byName != (f.named(name) >= 0) {
					continue
				}
				if relay := f.pick(name, placed, census); !slices.Contains(placed, relay) {
					placed, f.sides[i] = append(placed, relay), append(f.sides[i], relay)
				}
			}
		}
	}
	for _, side := range f.sides {
		var names []string
		for _, relay := range side {
			names = append(names, f.names[relay].Name)
		}
		f.Record.Sides = append(f.Record.Sides, names)
	}
	if f.Kind == scenario.Throttle {
		f.Record.Sides = [][]string{f.Group}
		if f.Victim != "" {
			f.Record.Sides[0] = []string{f.Record.Relay}
		} else if f.Drawn > 0 {
			drawn := slices.Clone(f.Group)
			f.random.Shuffle(len(drawn), func(i, j int) { drawn[i], drawn[j] = drawn[j], drawn[i] })
			f.Record.Sides[0] = drawn[:f.Drawn]
		}
	}
	f.Record.What = f.describe(cmp.Or(f.GroupName, f.victims()))
}

// pick finds a relay by its name or its rank. It prefers those that are running and not yet taken,
// and draws among equals.
func (f *Fault) pick(victim string, taken []int, census Census) int {
	if relay := f.named(victim); relay >= 0 {
		return relay
	}
	ranks := make([]int64, len(f.names))
	if victim != scenario.Random {
		ranks = census.Rank(victim)
	}
	order, best := f.random.Perm(len(f.names)), -1
	for _, relay := range order {
		if census.Running(relay) && !slices.Contains(taken, relay) && (best < 0 || ranks[relay] > ranks[best]) {
			best = relay
		}
	}
	if best < 0 {
		return order[0]
	}
	return best
}

// NextStutter draws how long a stutter's victim is stopped next, and how long it then runs.
func (f *Fault) NextStutter() (stop, run time.Duration) {
	draw := func(most time.Duration) time.Duration {
		return most - time.Duration(0.75*f.random.Float64()*float64(most))
	}
	return draw(f.Stop), draw(f.Run)
}

// String says in words what has just started or ended.
func (f *Fault) String() string {
	switch {
	case f.Record.End == 0:
		return f.describe(f.victims())
	case f.Kind == scenario.Crash || f.Kind == scenario.Drain:
		return fmt.Sprintf("restart %s, disk %s", f.Record.Relay, f.Disk)
	}
	return "end of " + f.describe(f.victims())
}

func (f *Fault) describe(victims string) string {
	switch f.Kind {
	case scenario.Partition:
		var sides []string
		for _, side := range f.Record.Sides {
			sides = append(sides, strings.Join(side, " "))
		}
		what := "partition " + strings.Join(sides, " | ")
		if f.OneWay {
			return "one-way " + what
		}
		return what
	case scenario.SetTrunk:
		between, regions := f.scenario.Trunks[f.Trunk].Between, f.scenario.Regions
		return fmt.Sprintf("trunk between %s and %s: %v", regions[between[0]].Name, regions[between[1]].Name, f.Set)
	case scenario.Throttle:
		return fmt.Sprintf("throttle %s to %v", victims, units.Share(f.Share))
	case scenario.Grey, scenario.SetLine:
		return fmt.Sprintf("%s %s: %v", f.Kind, victims, f.Set)
	case scenario.Hands, scenario.Poll:
		return fmt.Sprintf("%s of %v", f.Kind, units.Share(f.Share))
	default:
		if f.Silent {
			return fmt.Sprintf("silent %s %s", f.Kind, victims)
		}
		return fmt.Sprintf("%s %s", f.Kind, victims)
	}
}

func (f *Fault) victims() string {
	switch {
	case f.Kind == scenario.SetLine:
		return f.scenario.Offices[f.Office].Name
	case f.Drawn > 0:
		return strings.Join(f.Record.Sides[0], " ") + " (" + f.GroupName + ")"
	case f.Group != nil:
		return f.GroupName
	case f.Victim != f.Record.Relay:
		return f.Record.Relay + " (" + f.Victim + ")"
	}
	return f.Victim
}

// Conditions lays the faults in force over the normal network, the latest on top.
func Conditions(s *scenario.Scenario, inForce []*Fault) *shaper.Conditions {
	conditions := shaper.NormalConditions(s)
	cut := func(from, to []int, bothWays bool) {
		for _, a := range from {
			for _, b := range to {
				conditions.Cut[[2]int{a, b}] = true
				if bothWays {
					conditions.Cut[[2]int{b, a}] = true
				}
			}
		}
	}
	for _, f := range inForce {
		switch f.Kind {
		case scenario.SetTrunk:
			conditions.Trunks[f.Trunk] = f.Set.Apply(conditions.Trunks[f.Trunk])
		case scenario.Grey:
			conditions.Grey[f.Relay] = append(conditions.Grey[f.Relay], f.Event)
		case scenario.Isolate:
			for other := range f.names {
				cut([]int{f.Relay}, []int{other}, true)
			}
		case scenario.Partition:
			for i, side := range f.sides {
				cut(side, slices.Concat(f.sides[i+1:]...), !f.OneWay)
			}
		default:
		}
	}
	return conditions
}
