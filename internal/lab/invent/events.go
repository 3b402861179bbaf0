package invent

import (
	"fmt"
	"slices"
	"time"

	"trunkline/internal/lab/scenario"
)

// settling is the time from the last fault of one episode to the first of the next. It is a little
// more than the promises allow for recovery, so that a late one has a single cause.
const settling = 3300 * time.Millisecond

// episode is one or more faults that belong together.
type episode struct {
	*author
	from      time.Duration
	last, end time.Duration // when its last fault starts, and when all are over
}

// writeEvents draws a few episodes, and returns how long the run must last.
func (a *author) writeEvents() time.Duration {
	kinds := []func(*episode){
		(*episode).crash, (*episode).crash, (*episode).crash, (*episode).pause, (*episode).pause, (*episode).drain, (*episode).isolate,
		(*episode).fullPartition, (*episode).partialPartition, (*episode).splitRegions, (*episode).twoCrashes, (*episode).outage,
	}
	if len(a.trunks) > 0 {
		kinds = append(kinds, (*episode).cut, (*episode).flap, (*episode).squeeze, (*episode).squeeze, (*episode).weather)
	}
	if a.Harsh {
		kinds = append(kinds, slices.Repeat([]func(*episode){(*episode).stutter, (*episode).throttle}, len(kinds)/3)...)
	}
	a.linef("events:")
	at := a.millis(1000, 3000)
	for range a.between(2, 3) {
		e := &episode{author: a, from: at}
		oneOf(a, kinds...)(e)
		at = max(e.last+settling, e.end+a.millis(0, 3500))
	}
	return at + time.Second
}

// event writes a fault. lasts is the key for how long it does.
func (e *episode) event(after time.Duration, keys, lasts string, length time.Duration) {
	at := e.from + after
	e.linef("  - {at: %v, %s, %s: %v}", at, keys, lasts, length)
	e.last, e.end = max(e.last, at), max(e.end, at+length)
}

// length is as often near a failure timeout as well beyond it.
func (e *episode) length() time.Duration {
	return oneOf(e.author, e.millis(50, 900), e.millis(900, 2500), e.millis(2500, 5000))
}

func (e *episode) victim() string {
	return oneOf(e.author, "random", "busiest", "busiest-transit", "busiest-transit", "speaker-home", "last-ack")
}

func (e *episode) disk() string { return ", disk: " + oneOf(e.author, "kept", "old", "empty") }

func (e *episode) crash() { e.event(0, "crash: "+e.victim()+e.disk(), "restart_after", e.length()) }

func (e *episode) drain() { e.event(0, "drain: "+e.victim()+e.disk(), "restart_after", e.length()) }

func (e *episode) pause() { e.event(0, "pause: "+e.victim(), "for", e.length()) }

// stutter stops a relay for times on either side of a failure timeout.
func (e *episode) stutter() {
	stop, run := oneOf(e.author, e.millis(20, 200), e.millis(200, 600), e.millis(600, 2000)), oneOf(e.author, e.millis(1, 20), e.millis(20, 400))
	length := e.millis(1500, 7000)
	e.event(0, fmt.Sprintf("stutter: %s, stop: %v, run: %v", e.victim(), stop, run), "for", length)
	e.nowAndThenCrash(0, length)
}

// throttle hits one relay, a region or all. It begins once the joins no longer count towards their need.
func (e *episode) throttle() {
	after, length := max(0, scenario.NeedSpan-e.from), e.millis(2000, 7000)
	share := oneOf(e.author, e.between(10, 49), e.between(50, 100), e.between(50, 100), e.between(100, 200))
	e.event(after, fmt.Sprintf("throttle: %s, to: %d%%", oneOf(e.author, e.victim(), regionName(e.IntN(len(e.regions))), "all"), share), "for", length)
	e.nowAndThenCrash(after, length)
}

// nowAndThenCrash may crash a relay during another fault.
func (e *episode) nowAndThenCrash(after, length time.Duration) {
	if e.chance(0.15) {
		e.event(after+e.millis(0, int(length.Milliseconds())), "crash: "+e.victim(), "restart_after", e.length())
	}
}

func (e *episode) isolate() { e.event(0, "isolate: "+e.victim(), "for", e.length()) }

func (e *episode) twoCrashes() {
	e.crash()
	e.event(e.millis(0, 500), "crash: "+e.victim(), "restart_after", e.length())
}

// outage loses a region, or restarts the whole cluster.
func (e *episode) outage() {
	relays, length := e.relaysOf(e.IntN(len(e.regions))), e.length()
	if e.chance(0.3) {
		relays = e.relays()
	}
	for _, relay := range relays {
		e.event(0, "crash: "+relay, "restart_after", length+e.millis(0, 300))
	}
}

func (e *episode) relaysOf(region int) (names []string) {
	for place := range e.regions[region] {
		names = append(names, relayName(region, place))
	}
	return names
}

func (e *episode) relays() (names []string) {
	for region := range e.regions {
		names = append(names, e.relaysOf(region)...)
	}
	return names
}

// partition deals relays onto two sides. With no two of them, it pauses one.
func (e *episode) partition(relays []string, length time.Duration) {
	if len(relays) < 2 {
		e.pause()
		return
	}
	e.Shuffle(len(relays), func(i, j int) { relays[i], relays[j] = relays[j], relays[i] })
	first := e.between(1, len(relays)-1)
	e.event(0, fmt.Sprintf("partition: [%s, %s], one_way: %t", list(relays[:first]), list(relays[first:]), e.chance(0.3)), "for", length)
}

// fullPartition puts every relay on a side, mostly with the rest of its region.
func (e *episode) fullPartition() {
	var sides []string
	for region := range e.regions {
		sides = append(sides, regionName(region))
	}
	if len(sides) == 1 || e.chance(0.3) {
		sides = e.relays()
	}
	e.partition(sides, e.length())
}

// partialPartition cuts a few relays of one or two regions from each other. The rest reach all.
func (e *episode) partialPartition() {
	relays := e.relaysOf(0)
	if len(e.trunks) > 0 {
		trunk := oneOf(e.author, e.trunks...)
		relays = slices.Concat(e.relaysOf(trunk[0]), e.relaysOf(trunk[1]))
	}
	relays = slices.DeleteFunc(relays, func(string) bool { return e.chance(0.3) })
	e.partition(relays, e.length())
}

// splitRegions splits a region, or those at both ends of a trunk. Each part still reaches the others.
func (e *episode) splitRegions() {
	regions, length := []int{e.IntN(len(e.regions))}, e.length()
	if len(e.trunks) > 0 && e.chance(0.3) {
		trunk := oneOf(e.author, e.trunks...)
		regions = trunk[:]
	}
	for _, region := range regions {
		e.partition(e.relaysOf(region), length)
	}
}

func (e *episode) setTrunk(trunk [2]int, after time.Duration, set string, length time.Duration) {
	e.event(after, fmt.Sprintf("trunk: %s, set: {%s}", between(trunk), set), "for", length)
}

func (e *episode) cut() { e.setTrunk(oneOf(e.author, e.trunks...), 0, "loss: 100%", e.length()) }

func (e *episode) flap() {
	trunk, after := oneOf(e.author, e.trunks...), time.Duration(0)
	for range e.between(2, 4) {
		down := e.millis(200, 1000)
		e.setTrunk(trunk, after, "loss: 100%", down)
		after += down + e.millis(300, 1500)
	}
}

// squeeze leaves from half of what all base layers need to three times that.
func (e *episode) squeeze() {
	capacity := max(300, e.baseKbps*e.between(5, 30)/10)
	e.setTrunk(oneOf(e.author, e.trunks...), 0, e.limit(capacity), e.millis(2000, 6000))
}

func (e *episode) weather() {
	set := oneOf(e.author, "loss: 5%, burst: 5", "loss: 10%", "loss: 3%, burst: 10", "reorder: 20%, duplicate: 20%", "jitter: 30ms", "delay: 150ms")
	e.setTrunk(oneOf(e.author, e.trunks...), 0, set, e.millis(1000, 5000))
}
