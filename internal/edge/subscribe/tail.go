package subscribe

import (
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/fanout"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
)

// A resting source's frame may be the last for minutes. If a viewer's line loses it and the padding behind it too,
// the viewer cannot know. So the padding is repeated until the viewer has reported it.

// chaseFor outlasts any outage that a connection survives.
const chaseFor = 30 * time.Second

// chaseTail sends the padding if it is due, and returns when it next is.
func (d *downlink) chaseTail(now mono.Time, s *slot) mono.Time {
	if s.chased == nil || s.Frame != nil {
		return mono.Never
	}
	if now.Sub(s.sentAt) > chaseFor || s.Playing == media.NoLayer {
		s.chased = nil
		return mono.Never
	}
	if now.Sub(s.followedAt) >= feed.QuietAfter {
		d.sendFollower(now, s, s.chased)
	}
	return s.followedAt.Add(feed.QuietAfter)
}

// endChase takes padding that the client has reported.
func (s *slot) endChase(padding fanout.Sent) {
	if padding.At >= s.sentAt && s.tail == nil && padding.Packet == s.chased {
		s.chased = nil
	}
}
