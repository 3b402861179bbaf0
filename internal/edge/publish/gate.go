package publish

import (
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/feed"
	"trunkline/internal/sys/mono"
)

// gateTries is how often a request is sent to a sender that does not answer, after it was last wanted.
const gateTries = 3

// takeLimit is how long a request by message keeps the gate shut. After that the WebSocket is dead or the page is blocked,
// and the sender is asked by RTCP until it takes the message.
const takeLimit = 5 * time.Second

// gate is the only way by which a keyframe request reaches one layer of a sender.
type gate struct {
	opensAt mono.Time
	leaving bool      // a request has been written, and may not have left the relay yet
	sentAt  mono.Time // of a request that no keyframe has followed yet
	// A request by message is never lost, but may be held up for any time. So none follows it until it has been taken, or until takenBy.
	byMessage, untaken bool
	takenBy            mono.Time

	tries int       // above zero while somebody waits
	after media.Seq // the wanted keyframe begins beyond this

	key   media.Seq // the newest keyframe
	keyAt mono.Time // when a packet of it last came
}

// shut keeps the gate closed for one interval, because another relay may just have asked.
func (g *gate) shut(now mono.Time) { g.opensAt = max(g.opensAt, now.Add(feed.KeyframeInterval)) }

// restart forgets the sequence numbers of an incarnation, but not when the sender was last asked.
func (g *gate) restart() {
	*g = gate{opensAt: g.opensAt, leaving: g.leaving, untaken: g.untaken, takenBy: g.takenBy}
}

// want records that somebody waits for a keyframe beyond after.
func (g *gate) want(now mono.Time, after media.Seq) {
	if g.key > after && now.Sub(g.keyAt) < feed.KeyframeInterval {
		return // that keyframe is on its way to them, or in a cache
	}
	if g.tries == 0 || after > g.after {
		g.after = after
	}
	g.tries = gateTries
}

// keyframe records that a keyframe begins at seq.
func (g *gate) keyframe(now mono.Time, seq media.Seq) {
	if seq > g.key {
		g.key, g.keyAt = seq, now
	}
	if seq > g.after {
		g.tries = 0
	}
	if g.sentAt != 0 {
		// A late answer may mean that the request was held up on the way. The sender has it by now,
		// so a second from now is safe however long it took.
		g.opensAt = max(g.opensAt, min(now.Add(time.Second), g.sentAt.Add(feed.CacheSpan)))
		g.sentAt = 0
	}
}

// pass reports whether to send a request now. The interval starts at the next call, by which time
// the request has left: a relay that is paused in between cannot send two at once.
func (g *gate) pass(now mono.Time) bool {
	if g.leaving {
		g.leaving, g.sentAt = false, now
		g.shut(now)
	}
	if g.tries == 0 || g.untaken && now < g.takenBy || now < g.opensAt {
		return false
	}
	g.tries--
	g.leaving = true
	return true
}

// taken records that the sender has got a request by message.
func (g *gate) taken(now mono.Time) {
	if g.untaken {
		g.untaken, g.opensAt = false, max(g.opensAt, now.Add(time.Second))
	}
}

// deadline is when pass must next be called.
func (g *gate) deadline(now mono.Time) mono.Time {
	switch {
	case g.leaving:
		return now
	case g.tries > 0 && !g.untaken:
		return g.opensAt
	case g.tries > 0:
		return max(g.opensAt, g.takenBy)
	default:
		return mono.Never
	}
}
