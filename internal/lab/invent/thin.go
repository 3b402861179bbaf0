package invent

import (
	"fmt"
	"time"
)

// writeThin draws a scenario about congestion alone: full-rate layers on a short chain of regions, whose
// trunks are thin, are squeezed or swing, and attendees on thin last miles.
func (a *author) writeThin() {
	for range a.between(2, 3) {
		a.regions = append(a.regions, a.between(1, 2))
	}
	a.linef("regions: %s", byRegion(a.regions))
	a.writeThinMeetings()
	a.linef("trunks:")
	for region := 1; region < len(a.regions); region++ {
		keys := a.quality()
		if a.chance(0.3) {
			keys += ", " + a.thinTrunk()
		}
		a.trunks = append(a.trunks, [2]int{region - 1, region})
		a.linef("  - {between: %s, delay: %v%s}", between(a.trunks[region-1]), a.millis(5, 80), keys)
	}
	a.linef("events:")
	e, trunk := &episode{author: a, from: a.millis(1500, 3000)}, oneOf(a, a.trunks...)
	if a.chance(0.5) {
		e.setTrunk(trunk, 0, a.thinTrunk(), a.millis(4000, 7000))
	} else {
		for range 4 {
			e.setTrunk(trunk, max(0, e.end-e.from), a.thinTrunk(), a.millis(1000, 3000))
		}
	}
	a.linef("duration: %v", e.end+3*time.Second)
}

// thinTrunk draws a capacity from half of what all base layers need to 20 times that.
func (a *author) thinTrunk() string {
	return a.limit(max(300, a.baseKbps*oneOf(a, a.between(5, 30), a.between(30, 200))/10))
}

func (a *author) writeThinMeetings() {
	copies, cameras := oneOf(a, 1, 1, 1, 3), a.between(2, 6)
	if copies > 1 {
		cameras = 2
	}
	a.baseKbps = copies * cameras * 150
	senders, attendees := make([]int, len(a.regions)), make([]int, len(a.regions))
	for range cameras {
		senders[oneOf(a, 0, a.IntN(len(senders)))]++
	}
	attendees[len(attendees)-1] = 2
	attendees[a.IntN(len(attendees))] += 2 / copies
	a.linef("meetings:")
	a.linef("  - name: main")
	a.linef("    copies: %d", copies)
	a.linef("    senders: %s", byRegion(senders))
	a.linef("    attendees: %s", byRegion(attendees))
	a.linef("    join_over: %v", a.millis(300, 1500))
	a.linef("    speaker: {every: %v}", a.millis(1000, 4000))
	a.linef("    media: {keyframe_ratio: %d}", oneOf(a, 6, 6, 12))
	a.linef("    sender_access: {delay: %v, loss: %s}", a.millis(1, 25), oneOf(a, "0%", "0%", "1%"))
	a.linef("    views:")
	for _, access := range []string{"{}", a.thinLastMile()} {
		a.linef("      - {share: 50%%, mode: %s, stage: high, tiles: %d, tile_layer: %s, page_every: %s, access: %s}",
			oneOf(a, "explicit", "follow"), a.between(1, 4), oneOf(a, "low", "low", "medium"), oneOf(a, "never", "never", "4s"), access)
	}
}

func (a *author) thinLastMile() string {
	return fmt.Sprintf("{%s, queue: %s, delay: %v, jitter: %v, loss: %s}", a.limit(oneOf(a, a.between(600, 3000), a.between(3000, 25000))),
		oneOf(a, "30ms", "50ms", "50ms", "150ms", "500ms"), a.millis(2, 40), a.millis(0, 10), oneOf(a, "0%", "0.3%", "1%", "2%"))
}
