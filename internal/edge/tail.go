package edge

import (
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/sys/mono"
)

// A resting source's frame may be the last for minutes. If a viewer's line loses it and the padding behind it too,
// the viewer cannot know. So the padding is repeated until the viewer has reported it.

// chaseFor outlasts any outage that a connection survives.
const chaseFor = 30 * time.Second

func (src *source) mayRest() bool { return src.Kind == media.Screen || src.Encoder }

// chaseTail sends the padding if it is due, and returns when it next is.
func (c *Client) chaseTail(now mono.Time, s *slot) mono.Time {
	if s.chased == nil || s.frame != nil {
		return mono.Never
	}
	if now.Sub(s.sentAt) > chaseFor || s.playing == noLayer {
		s.chased = nil
		return mono.Never
	}
	if now.Sub(s.followedAt) >= quietAfter {
		c.sendFollower(now, s, s.chased)
	}
	return s.followedAt.Add(quietAfter)
}

// endChase takes a record of padding that the client has reported.
func (c *Client) endChase(r *record) {
	if s := &c.slots[r.slot]; r.flags&onRTX == 0 && r.at >= s.sentAt && s.tail == nil && r.packet == s.chased {
		s.chased = nil
	}
}
