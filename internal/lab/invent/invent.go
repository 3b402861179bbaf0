// Package invent draws random scenario files, for the simulator and for runs of real processes.
// A seed and a size always give the same file.
package invent

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

// Size says how large a scenario is. The zero value draws a small one.
type Size struct {
	// Relays is how many there are. Zero draws from one to about twenty.
	Relays int
	// Crowd multiplies the attendees, of whom there are a few in each region.
	Crowd int
	// Thin draws a small scenario about congestion, whatever the other two say.
	Thin bool
	// Harsh adds relays that stutter or are throttled, and makes policers of many limits.
	Harsh bool
}

// author writes one scenario.
type author struct {
	*rand.Rand
	Size
	text    strings.Builder
	regions []int // how many relays each has
	trunks  [][2]int
	// baseKbps is the rate of all base layers together.
	baseKbps int
}

func newAuthor(seed uint64, size Size) *author {
	a := &author{Rand: rand.New(rand.NewPCG(seed, uint64(size.Relays))), Size: size}
	a.linef("name: invented-%d", seed)
	a.linef("seed: %d", seed)
	return a
}

// Scenario returns the text of a scenario file.
func Scenario(seed uint64, size Size) string {
	a := newAuthor(seed, size)
	if size.Thin {
		a.writeThin()
		return a.text.String()
	}
	a.drawRegions()
	shared := len(a.regions) > 1 && a.chance(0.12)
	a.writeMeetings(shared)
	a.writeTrunks(shared)
	a.linef("duration: %v", a.writeEvents())
	return a.text.String()
}

func (a *author) linef(format string, args ...any) { fmt.Fprintf(&a.text, format+"\n", args...) }

func (a *author) chance(share float64) bool { return a.Float64() < share }

// between draws from low to high, both included.
func (a *author) between(low, high int) int { return low + a.IntN(high-low+1) }

func (a *author) millis(low, high int) time.Duration {
	return time.Duration(a.between(low, high)) * time.Millisecond
}

func oneOf[T any](a *author, choices ...T) T { return choices[a.IntN(len(choices))] }

func regionName(region int) string { return fmt.Sprintf("r%c", 'a'+region) }

func relayName(region, place int) string { return fmt.Sprintf("%s-%d", regionName(region), place+1) }

func list(items []string) string { return "[" + strings.Join(items, ", ") + "]" }

// byRegion writes a map that leaves out the regions with none.
func byRegion(counts []int) string {
	var items []string
	for region, count := range counts {
		if count > 0 {
			items = append(items, fmt.Sprintf("%s: %d", regionName(region), count))
		}
	}
	return "{" + strings.Join(items, ", ") + "}"
}

func (a *author) drawRegions() {
	if a.Relays == 0 {
		for range oneOf(a, 1, 2, 2, 3, 3, 3, 4, 4, 4, 5, 6) {
			a.regions = append(a.regions, oneOf(a, 1, 1, 2, 2, 3, 3, 3, 4, 5))
		}
	} else {
		a.regions = make([]int, min(16, a.Relays, 6+a.Relays/24))
		for relay := range a.Relays {
			a.regions[relay%len(a.regions)]++
		}
	}
	a.linef("regions: %s", byRegion(a.regions))
	if a.chance(0.3) {
		a.linef("lan: {delay: %v, loss: %s}", a.millis(0, 2), oneOf(a, "0%", "0%", "0.2%", "1%"))
	}
}

// writeTrunks draws a chain, a ring, a star, or a tree with shortcuts. Shared trunks are thin.
func (a *author) writeTrunks(shared bool) {
	const chain, ring, star, web = 0, 1, 2, 3
	count, shape := len(a.regions), oneOf(a, chain, ring, ring, star, web, web)
	if count > 6 {
		shape = web // or its longest path would take longer than a meeting can bear
	}
	join := func(x, y int) {
		if pair := [2]int{min(x, y), max(x, y)}; x != y && !slices.Contains(a.trunks, pair) {
			a.trunks = append(a.trunks, pair)
		}
	}
	for region := 1; region < count; region++ {
		join(region, [...]int{chain: region - 1, ring: region - 1, star: 0, web: a.IntN(region)}[shape])
	}
	for range count {
		switch shape {
		case ring:
			join(0, count-1)
		case web:
			join(a.IntN(count), a.IntN(count))
		}
	}
	if count > 1 {
		a.linef("trunks:")
	}
	delay, equal := a.millis(5, 50), a.chance(0.4)
	for _, trunk := range a.trunks {
		if !equal {
			delay = a.millis(2, 80)
		}
		keys := a.quality()
		if shared {
			keys += ", " + a.limit(a.baseKbps*a.between(15, 30)/10)
		}
		a.linef("  - {between: %s, delay: %v%s}", between(trunk), delay, keys)
	}
}

func between(trunk [2]int) string { return list([]string{regionName(trunk[0]), regionName(trunk[1])}) }

// limit writes a capacity. A policer's bucket holds from 50 ms to 2 s of it, and at least a small keyframe.
func (a *author) limit(kbps int) string {
	if !a.Harsh || a.chance(0.4) {
		return fmt.Sprintf("capacity: %dkbps", kbps)
	}
	depth := oneOf(a, a.millis(50, 300), a.millis(300, 2000))
	return fmt.Sprintf("capacity: %dkbps, policer: %dkB", kbps, max(15, int(depth.Seconds()*float64(kbps)/8)))
}

// quality draws what a trunk does to packets on a normal day.
func (a *author) quality() (keys string) {
	for _, option := range []struct {
		share float64
		keys  string
	}{
		{0.6, fmt.Sprintf("loss: %s, burst: %d", oneOf(a, "0.3%", "1%", "1%", "2%"), oneOf(a, 1, 1, 2, 3))},
		{0.4, fmt.Sprintf("jitter: %v", a.millis(1, 5))},
		{0.2, "reorder: " + oneOf(a, "1%", "5%")},
		{0.2, "duplicate: " + oneOf(a, "1%", "5%")},
		{0.3, "queue: " + oneOf(a, "10ms", "20ms", "200ms", "500ms")},
	} {
		if a.chance(option.share) {
			keys += ", " + option.keys
		}
	}
	return keys
}
