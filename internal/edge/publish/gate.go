package publish

import (
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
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
	// A request may be held up on its way, so any keyframe before answerBy may be what shows that it has come.
	answerBy mono.Time
	heardAt  mono.Time // of the sender's last packet
	mediaAt  mono.Time // of this layer's
	stalled  bool      // the sender has been silent once since sentAt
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
	*g = gate{opensAt: g.opensAt, leaving: g.leaving, heardAt: g.heardAt, untaken: g.untaken, takenBy: g.takenBy}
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

// keyframe records that the sender has begun a keyframe at seq. If that is an answer, a second from now is safe
// however long the request took.
func (g *gate) keyframe(now mono.Time, seq media.Seq) {
	if g.sentAt != 0 {
		g.answerBy = now.Add(feed.KeyframeInterval)
	}
	if now < g.answerBy {
		g.reached(now)
	}
	g.serve(now, seq)
}

// reached keeps the gate closed after a time at which the sender may have got a request.
func (g *gate) reached(at mono.Time) { g.opensAt = max(g.opensAt, at.Add(time.Second)) }

// hear takes the time of any packet of the sender's.
func (g *gate) hear(at mono.Time) {
	if g.inStall(at) {
		g.stalled = true
		g.reached(at)
	}
	g.heardAt = max(g.heardAt, at)
}

// inStall reports whether the sender or its line may have stopped with a request still to deliver. Only the first silence
// after a request counts, or a sender at rest would never be asked again.
func (g *gate) inStall(now mono.Time) bool {
	return g.sentAt != 0 && !g.stalled && g.heardAt != 0 && now.Sub(g.heardAt) >= silentAfter
}

// serve records that those who wait get a keyframe that begins at seq.
func (g *gate) serve(now mono.Time, seq media.Seq) {
	if seq > g.key {
		g.key, g.keyAt = seq, now
	}
	if seq > g.after {
		g.tries = 0
	}
	g.sentAt = 0
}

// pass reports whether to send a request now. The interval starts at the next call, by which time
// the request has left: a relay that is paused in between cannot send two at once.
func (g *gate) pass(now mono.Time) bool {
	if g.leaving {
		g.leaving, g.sentAt, g.stalled = false, now, false
		g.shut(now)
	}
	// A layer that stands cannot show when its request came, and a hold-up of under silentAfter is no stall.
	if g.sentAt != 0 && !g.byMessage && now >= g.opensAt && g.mediaAt != 0 && now.Sub(g.mediaAt) >= silentAfter {
		g.reached(g.sentAt.Add(silentAfter))
	}
	if g.tries == 0 || g.untaken && now < g.takenBy || now < g.opensAt || g.inStall(now) {
		return false
	}
	g.tries--
	g.leaving = true
	return true
}

// taken records that the sender has got a request by message.
func (g *gate) taken(now mono.Time) {
	if g.untaken {
		g.untaken = false
		g.reached(now)
	}
}

// deadline is when pass must next be called.
func (g *gate) deadline(now mono.Time) mono.Time {
	switch {
	case g.leaving:
		return now
	case g.tries > 0 && g.inStall(now):
		return now.Add(feedbackInterval)
	case g.tries > 0 && !g.untaken:
		return g.opensAt
	case g.tries > 0:
		return max(g.opensAt, g.takenBy)
	default:
		return mono.Never
	}
}
