package invent

import "fmt"

// writeMeetings draws one or two meetings, or with shared the copies of a small one.
func (a *author) writeMeetings(shared bool) {
	a.linef("meetings:")
	if shared {
		a.writeMeeting("small", a.between(3, 5), 2)
		return
	}
	a.writeMeeting("main", 1, a.between(2, 4)+a.Relays/25)
	if a.chance(0.15) {
		a.writeMeeting("side", 1, a.between(1, 2))
	}
}

// writeMeeting leaves some regions with nobody, so that they only carry what passes through.
func (a *author) writeMeeting(name string, copies, cameras int) {
	senders, attendees := make([]int, len(a.regions)), make([]int, len(a.regions))
	for range cameras {
		senders[a.IntN(len(senders))]++
	}
	for region, relays := range a.regions {
		if copies == 1 && a.chance(0.7) {
			attendees[region] = a.between(1, max(2, relays)) * max(1, a.Crowd)
		}
	}
	for range 2 {
		attendees[a.IntN(len(attendees))] += max(1, a.Crowd)
	}
	a.linef("  - name: %s", name)
	a.linef("    copies: %d", copies)
	a.linef("    senders: %s", byRegion(senders))
	a.linef("    attendees: %s", byRegion(attendees))
	a.linef("    join_over: %v", a.millis(300, 1500))
	a.linef("    speaker: {every: %v}", a.millis(1500, 4000))
	a.baseKbps += copies * cameras * 150
	if copies > 1 || a.chance(0.8) { // fewer packets, so more runs
		a.linef("    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}")
	}
	if a.chance(0.25) {
		a.linef("    attendee_turnover: 100%%")
	}
	if a.chance(0.2) {
		a.linef("    sender_turnover: %v", a.millis(4000, 9000))
	}
	if a.chance(0.4) {
		a.linef("    sender_access: {delay: %v, loss: %s}", a.millis(1, 25), oneOf(a, "0%", "0%", "0.5%"))
	}
	a.linef("    views:")
	for range 2 {
		keys := fmt.Sprintf("mode: %s, stage: %s, tiles: %d, tile_layer: %s", oneOf(a, "explicit", "explicit", "follow"),
			oneOf(a, "high", "high", "high", "medium", "none"), a.between(1, 3), oneOf(a, "low", "low", "medium"))
		if a.chance(0.3) {
			keys += fmt.Sprintf(", page_every: %v", a.millis(2000, 6000))
		}
		if a.chance(0.3) {
			keys += fmt.Sprintf(", access: {delay: %v, loss: %s}", a.millis(1, 30), oneOf(a, "0%", "0.3%", "1%"))
		}
		if a.chance(0.05) {
			keys += ", keyframe_requests: 200ms"
		}
		a.linef("      - {share: 50%%, %s}", keys)
	}
}
