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
	mutes     []mute    // since it last had nothing to judge
}

// noteClock takes a timestamp that has just come from the sender.
func (s *seal) noteClock(now mono.Time, timestamp uint32) {
	if s.open {
		s.timestamp = laterStamp(s.timestamp, timestamp-videoTicks(now.Sub(s.at)))
		for i := range s.mutes {
			s.mutes[i].noteClock(now, timestamp)
			s.mutes[i].outlasted = true
		}
	}
}

// noteReport takes the timestamp of a sender report.
func (u *uplink) noteReport(now mono.Time, timestamp uint32) {
	if u.shelved != nil {
		u.shelved.noteReport(now, timestamp)
	}
	u.seal.noteClock(now, timestamp)
	for i := range u.seal.mutes {
		u.seal.mutes[i].noteClock(now, timestamp)
		u.seal.mutes[i].reported = true
	}
	u.reportAt, u.reportStamp = now, timestamp
}

// closeSeal takes the highest packet so far. None after the first that was made since the unmute is older.
func (u *uplink) closeSeal(now mono.Time, seq media.Seq, timestamp uint32, marker bool) {
	s := &u.seal
	if s.open && u.madeBeforeMute(seq, timestamp, marker) { // so the count that showed it was right
		u.unseen += u.dismissed
		return
	}
	s.noteClock(now, timestamp)
	if s.open {
		s.open, s.upTo = false, seq-1
	}
}

// mayPredateUnmute judges an answer by its date. One that is yet to come shows that the sender's dates prove nothing.
func (u *uplink) mayPredateUnmute(now mono.Time, timestamp uint32) bool {
	since := now.Sub(u.seal.at)
	present := u.seal.timestamp + videoTicks(since)
	u.misdates = u.misdates || u.seal.open && spansRest(present, timestamp)
	return u.misdates || time.Duration(int32(present-timestamp))*time.Second/videoClockRate > since
}

// shelve keeps what an encoder's uplinks may go on from, as its track is withheld.
func (t *track) shelve(now mono.Time) {
	if !t.source.Encoder || !t.announced {
		return
	}
	for _, u := range t.uplinks {
		u.shelved = nil
		if u.layer == noLayer || len(u.kept) == 0 {
			continue
		}
		old := *u
		old.framesThen, old.seal = 0, seal{upTo: u.seal.upTo, mutes: u.addMute(now)}
		u.shelved = &old
	}
}

// noteWithheld takes a packet that came while its track was not published. One that was made earlier can be asked for again.
func (t *track) noteWithheld(u *uplink, number uint16, timestamp uint32, format media.Codec) {
	if old := u.shelved; old != nil && !u.past.has(number) {
		old.seal.upTo = max(old.seal.upTo, old.losses.highest+media.Seq(number-uint16(old.losses.highest)))
		if !old.seal.lastMute().mayFollow(timestamp) {
			u.shelved = nil
		}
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
			old.resume(now)
			*u = *old
		}
		u.shelved = nil
	}
	if t.source.Encoder && c.findsRoom(now, t) {
		c.announce(now, t, t.lastCodec)
	}
	c.askOpening(now, t)
}

// resume seals a shelved uplink, and asks anew for what it was waiting for.
func (u *uplink) resume(now mono.Time) {
	s, last := &u.seal, u.seal.lastMute()
	s.open, s.at, s.timestamp = true, now, last.latest+videoTicks(now.Sub(last.at))
	s.upTo = max(s.upTo, u.losses.highest)
	for i := range s.mutes {
		s.mutes[i].outlasted = false
	}
	u.newestAt, u.unfinished = now.Add(-quietAfter), false // a report must first show the sender's clock
	for i, m := range u.losses.missing {
		u.losses.missing[i] = missing{seq: m.seq, since: now, askAt: now}
	}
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
