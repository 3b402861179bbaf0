package edge

import (
	"cmp"
	"maps"
	"slices"

	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// tellOfVoices tells a listener which microphones are out of reach, and when that is over. Silence alone does not show it.
func (c *Client) tellOfVoices(now mono.Time) {
	h, m := c.hearing, c.meeting
	if now < h.reviewAt {
		return
	}
	h.reviewAt = now.Add(reviewInterval)
	for _, src := range m.listed {
		id := src.key.ID
		switch lost := src.voice.wanted && src.Participant != h.participant && src.outOfReach(now); {
		case src == h.stopped: // that status has replaced this one
			delete(h.unreached, id)
		case lost && !h.unreached[id]:
			h.unreached[id] = true
			c.tell(id, status{noLayer, protocol.SourceUnreachable})
		case !lost && h.unreached[id]:
			delete(h.unreached, id)
			c.tell(id, status{layer: protocol.Low})
		}
	}
	for _, id := range slices.Sorted(maps.Keys(h.unreached)) {
		if src := m.sources[id]; src == nil || !src.listed { // it may be listed again
			delete(h.unreached, id)
			c.tell(id, status{layer: noLayer})
		}
	}
}

// outOfReach reports whether a microphone has been seen to be unreachable for longer than its sender takes to change relay.
func (src *source) outOfReach(now mono.Time) bool {
	if !src.Unreachable {
		src.voice.lostAt = 0
		return false
	}
	src.voice.lostAt = cmp.Or(src.voice.lostAt, now)
	return now.Sub(src.voice.lostAt) >= frozenAfter
}
