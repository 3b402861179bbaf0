package seeded

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"trunkline/internal/lab/oracle"
)

// plan is all that a seed decides.
type plan struct {
	Seed uint64
	// Regions has the number of relays in each.
	Regions []int
	// NoTransit has the regions that carry nothing from one trunk to another. Ring leaves four regions with four trunks.
	NoTransit []int `json:",omitempty"`
	Ring      bool  `json:",omitempty"`
	// Delay and Loss are each trunk's, one way. Sync is the longest that a log's takes.
	Delay, Sync time.Duration
	Loss        float64
	Bucket      bool
	Steps       []step
	// Replay has the steps that follow once all has settled. Their times count from then.
	Replay []step `json:",omitempty"`
}

// step is a request or a fault.
type step struct {
	At time.Duration
	Do string
	// Who is a person, or empty for the API. Relay is the one that is asked, or where the person joins if they are not in.
	Who, Relay string          `json:",omitempty"`
	Register   oracle.Register `json:",omitempty"`
	Value      string          `json:",omitempty"`
	// IfMatch names the last version that the API gave. Again is the relay at which a request with no clear answer is repeated.
	IfMatch bool   `json:",omitempty"`
	Again   string `json:",omitempty"`
	// Pick chooses among what there is by then.
	Pick int `json:",omitempty"`
	// Side has the relays that a fault hits, and For is how long it lasts.
	Side []string      `json:",omitempty"`
	For  time.Duration `json:",omitempty"`
}

func (s step) String() string {
	text := fmt.Sprintf("%7.3f s  %s", s.At.Seconds(), s.Do)
	for _, part := range []struct {
		has  bool
		text any
	}{
		{s.Register != "", s.Register}, {s.Value != "", s.Value}, {s.IfMatch, "if it matches"}, {s.Who != "", "by " + s.Who}, {s.Relay != "", "at " + s.Relay},
		{s.Again != "", "and again at " + s.Again}, {s.Side != nil, s.Side}, {s.For != 0, "for " + s.For.String()},
	} {
		if part.has {
			text += fmt.Sprint(" ", part.text)
		}
	}
	return text
}

func (p plan) String() string {
	text := fmt.Sprintf("seed %d: regions of %v, trunks of %v and %g loss, syncs of up to %v, bucket %t", p.Seed, p.Regions, p.Delay, p.Loss, p.Sync, p.Bucket)
	text += fmt.Sprintf(", a chain and the trunks %v, no transit in %v", p.shortcuts(), p.NoTransit)
	for _, s := range p.Steps {
		text += "\n" + s.String()
	}
	for _, s := range p.Replay {
		text += "\nthen " + s.String()
	}
	return text
}

var regionNames = []string{"east", "west", "south", "north"}

func regionOf(relay string) string { return relay[:strings.IndexByte(relay, '-')] }

// shortcuts has the trunks other than those which chain the regions.
func (p plan) shortcuts() [][2]int {
	switch count := len(p.Regions); {
	case count == 4 && !p.Ring:
		return [][2]int{{3, 0}, {2, 0}, {3, 1}}
	case p.Ring, count == 3 && (p.Seed%2 == 0 || p.NoTransit != nil):
		return [][2]int{{count - 1, 0}}
	}
	return nil
}

// relays has the names of each region's.
func (p plan) relays() (regions [][]string) {
	for i, count := range p.Regions {
		regions = append(regions, nil)
		for n := range count {
			regions[i] = append(regions[i], fmt.Sprint(regionNames[i], "-", n+1))
		}
	}
	return regions
}

// People join before opening, and requests are drawn until closing.
const opening, closing = 2 * time.Second, 22 * time.Second

// draft is a plan that is being drawn.
type draft struct {
	plan
	*rand.Rand
	names    []string
	cast     []step // the joins of those who come back after an ending
	requests []step // at which faults may be aimed
	storm    step   // a long fault, at which requests are aimed
	uneven   bool   // a relay may reach two that do not reach each other
}

func one[T any](d *draft, choices ...T) T { return choices[d.IntN(len(choices))] }

func (d *draft) chance(share float64) bool { return d.Float64() < share }

func (d *draft) between(least, most time.Duration) time.Duration {
	return (least + time.Duration(d.Int64N(int64(most-least)))).Truncate(time.Millisecond)
}

// relay is mostly an end of an uneven storm, which the others hardly feel.
func (d *draft) relay() string {
	if d.uneven && d.storm.Side != nil && d.chance(0.5) {
		return one(d, d.storm.Side...)
	}
	return one(d, d.names...)
}

// across gives a relay that is mostly on the storm's other side.
func (d *draft) across(relay string) string {
	others := slices.DeleteFunc(slices.Clone(d.names), func(name string) bool {
		return !d.storm.parts(name, relay) && !d.storm.parts(relay, name)
	})
	if len(others) == 0 || d.chance(0.25) {
		return d.relay()
	}
	return one(d, others...)
}

// after gives a later time, mostly within the storm.
func (d *draft) after(least time.Duration) time.Duration {
	if from, to := max(least, d.storm.At), d.storm.At+d.storm.For; from < to && d.chance(0.7) {
		return d.between(from, to)
	}
	return d.between(least, max(closing, least+time.Second))
}

// ask adds a request. By default it is at any time and at any relay.
func (d *draft) ask(s step) step {
	s.At, s.Relay, s.Pick = cmp.Or(s.At, d.after(opening)), cmp.Or(s.Relay, d.relay()), d.IntN(1000)
	if s.Who == "" && d.chance(0.4) {
		s.Again = d.relay()
	}
	d.Steps, d.requests = append(d.Steps, s), append(d.requests, s)
	return s
}

// admit has somebody join at the start, and after each ending.
func (d *draft) admit(who, relay string) {
	if !slices.ContainsFunc(d.cast, func(s step) bool { return s.Who == who }) {
		join := step{At: d.between(time.Millisecond, opening/4), Do: "join", Who: who, Relay: relay}
		d.Steps, d.cast = append(d.Steps, join), append(d.cast, join)
	}
}

// drawUneven has half of its clusters refuse transit in some regions, which leaves no way round a lost trunk.
func (d *draft) drawUneven() {
	if d.chance(0.5) {
		d.Regions = one(d, [][]int{{3}, {3}, {4}, {5}, {2, 1}, {1, 1, 1}, {3, 3}, {2, 2, 2}}...)
		return
	}
	d.Regions = one(d, [][]int{{1, 1, 1}, {1, 1, 1}, {2, 2, 2}, {3, 2, 1}, {1, 1, 1, 1}, {2, 1, 1, 1}, {1, 2, 1, 2}}...)
	count := len(d.Regions)
	d.NoTransit = d.Perm(count)[:one(d, 1, 2, 2, count-1, count)]
	if d.Ring = count == 4 && d.chance(0.3); d.Ring {
		first := d.IntN(count)
		d.NoTransit = []int{first, (first + 1) % count}
	}
}

func draw(seed uint64) plan {
	d := &draft{plan: plan{Seed: seed}, Rand: rand.New(rand.NewPCG(seed, 0))}
	d.Regions = one(d, [][]int{{1}, {2}, {1, 1}, {3}, {3}, {2, 1}, {1, 1, 1}, {1, 1, 1}, {3, 3}, {3, 3}, {2, 2, 2}, {3, 2, 1}}...)
	if d.uneven = rand.New(rand.NewPCG(seed, 1)).IntN(4) == 0; d.uneven {
		d.drawUneven()
	}
	d.Delay, d.Sync, d.Loss = d.between(5*time.Millisecond, 100*time.Millisecond), time.Duration(one(d, 1, 5, 20, 100))*time.Millisecond, one(d, 0, 0, 0.002, 0.01)
	d.names = slices.Concat(d.relays()...)
	d.drawStorm()
	d.drawThemes()
	d.drawFaults()
	d.drawEchoes()
	d.scenes()
	slices.SortStableFunc(d.Steps, func(a, b step) int { return cmp.Compare(a.At, b.At) })
	d.Replay = drawReplay(d)
	return d.plan
}
