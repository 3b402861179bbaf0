package publish

import (
	"slices"

	"github.com/pion/rtp"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
)

// What an encoder sends while it is withheld must reach nobody, even if its line lost it and a repair could fetch it.
// Only numbers prove a packet to be older: it is below one that came in time, or the next of a frame that had not ended.
// A timestamp can refute that, but proves nothing, since an encoder's clock may be wrong in any way.

// muteBoundary is where an uplink was last withheld.
type muteBoundary struct {
	last      media.Seq // the highest number that is known to be from before
	timestamp uint32    // of its frame

	// It holds until the next new packet, or a report of count, which shows that nothing was sent meanwhile. Zero is no such count.
	holds bool
	count uint32

	// cuts are the frames that this seal or an earlier one has cut, and whose end has yet to come.
	cuts []cutFrame
}

// cutFrame is a frame that had not ended when its uplink was withheld, so its next number is from before too.
type cutFrame struct {
	awaited   media.Seq // that number
	timestamp uint32
	limit     media.Seq // the first packet that came after the mute, or zero
}

// cutAt returns the index of the cut frame that awaits a number, or -1.
func (s *muteBoundary) cutAt(seq media.Seq) int {
	return slices.IndexFunc(s.cuts, func(c cutFrame) bool { return c.awaited == seq })
}

func (s *muteBoundary) cutsFrame(timestamp uint32) bool {
	return slices.ContainsFunc(s.cuts, func(c cutFrame) bool { return c.timestamp == timestamp })
}

// markMuteBoundary is called as an uplink is withheld.
func (u *uplink) markMuteBoundary() {
	s := &u.muteBoundary
	u.losses.forgetBefore(u.lastKey)
	if s.holds {
		return
	}
	cuts := slices.DeleteFunc(s.cuts, func(c cutFrame) bool { return !u.losses.awaits(c.awaited) })
	if u.midFrame && u.marks {
		cuts = append(cuts, cutFrame{awaited: u.losses.highest + 1, timestamp: u.timestamp})
	}
	*s = muteBoundary{last: u.losses.highest, timestamp: u.timestamp, holds: true, cuts: cuts}
	// Packets that were given up, and came after all, could make up for as many that are lost in the mute.
	if came := u.cameSinceReport(); !u.awaitsRepair() && (came == 0 || !u.dismissed) {
		s.count = u.reported + uint32(came-u.unseen)
	}
}

func (u *uplink) awaitsRepair() bool {
	return len(u.muteBoundary.cuts) > 0 || len(u.losses.missing) > 0
}

// awaitAnew asks again for what a sealed uplink lacks.
func (u *uplink) awaitAnew(now mono.Time) {
	u.newestAt, u.beyond = now.Add(-feed.QuietAfter), 1
	for i, m := range u.losses.missing {
		u.losses.missing[i] = missing{seq: m.seq, since: now, askAt: now}
	}
}

// mayBeWithheld reports whether a packet may be from a time when the uplink was not published.
func (u *uplink) mayBeWithheld(packet *rtp.Packet, resent bool) bool {
	s, number := &u.muteBoundary, packet.SequenceNumber
	if u.losses.highest == 0 {
		return u.past.has(number)
	}
	seq := u.losses.extend(number)
	switch cut := s.cutAt(seq); {
	case cut >= 0:
		return packet.Timestamp != s.cuts[cut].timestamp
	case seq <= s.last: // unless its numbers have come round again
		return int32(packet.Timestamp-s.timestamp) > 0 && u.losses.awaits(seq)
	default:
		return s.holds && (resent || u.past.has(number) || s.cutsFrame(packet.Timestamp))
	}
}

// ReceiveRepeat takes an authentic packet that SRTP has had before. One that came while its track was withheld was dropped,
// and a sender with no RTX can only send the same again. So it is let in if the seal awaits it.
func (pub *Publisher) ReceiveRepeat(now mono.Time, plain []byte) {
	packet := &pub.pool.inbound
	if packet.Unmarshal(plain) != nil {
		return
	}
	for _, t := range pub.tracks {
		for _, u := range t.uplinks {
			s, seq := &u.muteBoundary, u.losses.extend(packet.SequenceNumber)
			if u.SSRC == packet.SSRC && (seq <= s.last && u.losses.awaits(seq) || s.cutAt(seq) >= 0) {
				pub.ReceiveRTP(now, plain)
				return
			}
		}
	}
}

// passMuteBoundary takes each packet that is let in, and reports whether there is another to ask for.
// The rest of a cut frame is asked for one by one, since any packet may be its last.
func (u *uplink) passMuteBoundary(now mono.Time, seq media.Seq, marker bool) bool {
	s := &u.muteBoundary
	cut := s.cutAt(seq)
	switch {
	case cut >= 0:
		s.last = max(s.last, seq)
		s.cuts[cut].awaited++
		if marker || seq+1 == s.cuts[cut].limit {
			s.cuts = slices.Delete(s.cuts, cut, cut+1)
			return false
		}
	case s.holds && seq > s.last:
		s.holds = false
		u.losses.missing = slices.DeleteFunc(u.losses.missing, func(m missing) bool { return m.seq > s.last })
		cut = s.cutAt(s.last + 1)
		if cut < 0 {
			return false
		}
		s.cuts[cut].limit = seq
	default:
		return false
	}
	if c := s.cuts[cut]; c.limit == 0 {
		u.beyond = 1
	} else {
		u.losses.await(now, c.awaited)
	}
	return true
}
