package edge

import (
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A source is listed at its first packet, and nobody can ask for one that is not listed. So when a track that has
// been sending is published again, its home asks. An encoder may make no keyframe at rest. It is listed at once,
// and goes on from its kept picture if it has sent no other meanwhile. Only a ruling can withhold an encoder's track.

// seal keeps out what an encoder made while it was withheld and its line lost, once it has gone on from its kept picture.
// Numbers cannot tell those packets from later ones. So all that are missing are asked for, and the answers judged by their dates.
type seal struct {
	open      bool      // no packet has come since, and no report has shown that none is missing
	upTo      media.Seq // the last number that is judged
	at        mono.Time // when it was published again
	timestamp uint32    // of what would have come then: the latest that any sign of the sender's clock gives
}

// noteClock takes a timestamp that has just come from the sender.
func (s *seal) noteClock(now mono.Time, timestamp uint32) {
	if then := timestamp - videoTicks(now.Sub(s.at)); s.open && int32(then-s.timestamp) > 0 {
		s.timestamp = then
	}
}

// close takes the highest packet so far. None after the first that is let through is older.
func (s *seal) close(now mono.Time, seq media.Seq, timestamp uint32) {
	s.noteClock(now, timestamp)
	if s.open {
		s.open, s.upTo = false, seq-1
	}
}

func (s *seal) predates(now mono.Time, timestamp uint32) bool {
	since := now.Sub(s.at)
	age := int32(s.timestamp + videoTicks(since) - timestamp)
	return time.Duration(age)*time.Second/videoClockRate > since
}

// shelve returns what an uplink may go on from, or nil.
func (t *track) shelve(u *uplink) *uplink {
	if !t.source.Encoder || !t.announced {
		return u.shelved
	}
	if u.layer == noLayer || !u.hasKeptAll(t) {
		return nil
	}
	old := *u
	old.shelved, old.framesThen = nil, 0
	return &old
}

// noteWithheld takes a packet that came while its track was not published.
func (t *track) noteWithheld(u *uplink, number uint16, format media.Codec) {
	if !u.past.has(number) {
		u.shelved = nil
	}
	u.past.note(number)
	t.lastCodec, t.hasSent = format, true
}

func (c *Client) bringBack(now mono.Time, t *track) {
	t.returning = false
	if t.announced {
		return
	}
	for _, u := range t.layers {
		if old := u.shelved; old != nil && old.SSRC == u.SSRC && old.kept[0].Source == t.key && old.kept[0].Incarnation == t.source.Incarnation {
			old.SendLayer, old.gate, old.firs, old.past = u.SendLayer, u.gate, u.firs, u.past
			old.losses.missing = nil
			old.seal = seal{open: true, at: now, timestamp: old.startTimestamp + videoTicks(now.Sub(old.startAt))}
			*u = *old
		}
		u.shelved = nil
	}
	if t.source.Encoder && c.findsRoom(now, t) {
		c.announce(now, t, t.lastCodec)
	}
	c.askOpening(now, t)
}

// askOpening asks for a keyframe on each layer of a track that has sent none since it was published.
func (c *Client) askOpening(now mono.Time, t *track) {
	for i, u := range t.layers {
		if !t.absent().Has(protocol.Layer(i)) {
			u.gate.want(now, 0)
		}
	}
	c.wakeSender(now)
}
