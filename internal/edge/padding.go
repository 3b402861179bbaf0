package edge

import (
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
	"trunkline/internal/congestion"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	// quietAfter is how long a slot is silent before its last packet is followed by one that would
	// reveal its loss. It is longer than the gap between frames of any camera.
	quietAfter = 300 * time.Millisecond
	// oftenLost is the loss at which two in a row, or a lost resend, would freeze a tile every few minutes.
	oftenLost = 0.007
	// lossRun outlasts most runs of lost packets.
	lossRun = 10 * time.Millisecond
	// A new last mile is loaded with its view's full rate for rehearsalSpan, which is long enough
	// for a bottleneck to show.
	rehearsalSpan = 600 * time.Millisecond
	rehearsalStep = 10 * time.Millisecond
	// leastRehearsal gives the client something to report, so that it is not taken for mute.
	leastRehearsal = 100 * units.Kbps
	// A burst whose report is lost proves nothing, so up to mostProofs are sent, proofGap apart.
	mostProofs = 4
	proofGap   = 400 * time.Millisecond
)

// rehearsal makes up in padding what a new connection's slots cannot send yet for want of keyframes.
// Otherwise a thin link would be found only when the higher layers start, by overflowing base packets.
type rehearsal struct {
	ends, at mono.Time
	owed     int // bytes; below zero after a replay
	proofs   int // how often it has looked whether a burst is needed
	proofAt  mono.Time
}

// losesOften reports whether a client has lately asked for repairs, on a last mile that is not known to lose little.
func (c *Client) losesOften(now mono.Time) bool {
	if c.wire.transportCC == 0 {
		return now < c.mile.restFrom && !c.shard.cadence.pressed
	}
	return c.witness.credible(now) && c.mile.estimator.Loss() >= oftenLost
}

// followFrame sends the padding that would show the loss of a frame's end, and returns when more is due.
// A base frame would wait for the next one to show the gap, and then a round trip. Losses come in runs, so
// where that round trip is long, a second packet follows the first.
func (c *Client) followFrame(now mono.Time, s *slot) mono.Time {
	if s.tail == nil {
		return c.chaseTail(now, s)
	}
	if s.frame != nil {
		return mono.Never
	}
	first, atOnce := s.followedAt < s.sentAt, s.playing == protocol.Low && (c.mile.lossy() || c.mile.hurried && !c.mile.limited)
	switch due := s.followedAt.Add(lossRun); {
	case !atOnce && now.Sub(s.frameAt) <= quietAfter:
		return mono.Never
	case !first && now < due:
		return due
	}
	c.sendFollower(now, s, s.tail)
	if first && atOnce && c.mile.hurried && c.mile.limited {
		return now.Add(lossRun)
	}
	if s.source.mayRest() {
		s.chased = s.tail
	}
	s.tail = nil
	return c.chaseTail(now, s)
}

func (c *Client) sendFollower(now mono.Time, s *slot, tail *media.Packet) {
	c.mile.pacer.Spend(now, c.send(now, s, &record{packet: tail, timestamp: s.timestamp, padding: 1, flags: empty}, 0))
	s.followedAt = now
}

// sendPadding sends the packets that carry no media, and returns when more are due.
func (c *Client) sendPadding(now mono.Time, slots []*slot) mono.Time {
	next := mono.Never
	for _, s := range slots {
		next = min(next, c.followFrame(now, s))
	}
	if c.handover.given {
		return mono.Never
	}
	if c.mile.estimator.NextProbe() <= now && (c.mile.estimator.InDoubt() || !slices.ContainsFunc(c.showing, (*slot).midSmallFrame)) {
		if s := c.paddingSlot(); s != nil {
			packets, size := c.mile.estimator.Probe(now)
			c.pad(now, s, packets*size)
		}
	}
	return min(next, c.rehearse(now), c.survey(now), max(c.mile.estimator.NextProbe(), now.Add(time.Millisecond)))
}

// midSmallFrame is true of a slot whose frame a probe would hold up, and which is soon done.
func (s *slot) midSmallFrame() bool { return s.midFrame() && s.frame.Bytes < largeFrame }

func (c *Client) rehearse(now mono.Time) mono.Time {
	r := &c.mile.rehearsal
	if r.ends == 0 && c.mile.used > 0 && c.wire.transportCC != 0 {
		r.ends, r.at, r.proofAt = now.Add(rehearsalSpan), now, now.Add(rehearsalSpan/2)
	}
	if r.proofs < mostProofs && r.ends != 0 && now >= r.proofAt && c.mile.estimator.Heard() {
		// If no keyframe has come yet, a burst of padding shows how the first ones must be paced.
		if s := c.paddingSlot(); s != nil && s.RTX != 0 && !c.mile.limited && c.mile.estimator.BurstRate() == 0 {
			c.pad(now, s, congestion.ProofBytes*3/2)
		}
		r.proofs, r.proofAt = r.proofs+1, now.Add(proofGap)
	}
	if now >= r.ends || c.mile.limited || c.mile.estimator.BurstRate() >= slowRate {
		return mono.Never
	}
	rate := c.mile.used
	for _, s := range c.showing {
		if s.playsElsewhere(s.target) { // the last relay loads the link with it
			rate = max(leastRehearsal, rate-s.cost(s.target))
		}
	}
	r.owed += rate.Bytes(now.Sub(r.at))
	r.at = now
	// Slots that play send their own share, a frame at a time.
	for _, waiting := range c.showing {
		if waiting.playing != waiting.target {
			step := max(rehearsalStep, c.shard.cadence.gap/2)
			if s := c.paddingSlot(); s != nil && s.RTX != 0 {
				c.pad(now, s, min(r.owed, c.mile.used.Bytes(2*step)))
			}
			return now.Add(step)
		}
	}
	return mono.Never
}

// paddingSlot returns a slot that has an RTX stream, or else is between two frames; or nil.
func (c *Client) paddingSlot() *slot {
	for _, s := range c.showing {
		if s.source.listed && c.wire.carries(s.source.Codec) && (c.hasRTX(s, s.source.Codec) || s.frame == nil) {
			return s
		}
	}
	return nil
}

// pad sends so many bytes of padding, back to back.
func (c *Client) pad(now mono.Time, s *slot, bytes int) {
	if bytes <= 0 {
		return
	}
	label := c.shard.arena.Packet(media.Header{Source: s.source.key, Codec: s.source.Codec}, nil)
	padding := record{packet: label, timestamp: s.timestamp, padding: maxPadding, flags: empty}
	if c.hasRTX(s, label.Codec) {
		padding.flags |= onRTX
	}
	for bytes > 0 {
		sent := c.send(now, s, &padding, 0)
		c.mile.pacer.Spend(now, sent)
		bytes -= sent
	}
}
