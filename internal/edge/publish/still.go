package publish

import (
	"bytes"
	"cmp"
	"slices"

	"trunkline/internal/base/media"
	"trunkline/internal/base/ratelimit"
	"trunkline/internal/edge/rewrite"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/codec"
	"trunkline/protocol"
)

// A screen or an encoder may rest, and then make no keyframe however it is asked. So its home keeps the last one and all
// since, and sends those again as new packets when somebody waits. Every decoder ends where it was, so the stream goes on from there.
// Frames that lead through a picture that was never on air are repeated only off air. On air, only the sender can give a keyframe.

const (
	// mostKept bounds those of one uplink, in bytes. A packet counts as at least leastCharge.
	mostKept = 2 << 20
	// finalLead sets the last copy apart. Chromium drops a frame that is due within a millisecond of another.
	finalLead = 5 * rewrite.LeastFrameStep
)

// still is that part of an uplink.
type still struct {
	kept      []media.Packet // empty once they have been too many
	keptBytes int
	from      media.Seq // the keyframe
	offAirTo  media.Seq // the last packet that came off air
	repeats   ratelimit.Bucket
	verdicts  ratelimit.Bucket
}

func (s *still) keep(header media.Header, payload []byte, offAir bool) {
	if header.Seq < s.from {
		return
	}
	if offAir {
		s.offAirTo = max(s.offAirTo, header.Seq)
	}
	header.OffAir = len(payload) > 0 && header.Seq <= s.offAirTo // a repair may come on air
	if header.Key {
		s.from = header.Seq
		s.kept, s.keptBytes = slices.DeleteFunc(s.kept, func(p media.Packet) bool { return p.Seq < header.Seq }), 0
		for _, p := range s.kept {
			s.keptBytes += max(len(p.Payload), leastCharge)
		}
	}
	s.keptBytes += max(len(payload), leastCharge)
	if s.keptBytes > mostKept {
		s.kept, s.keptBytes = nil, mostKept
		return
	}
	s.kept = append(s.kept, media.Packet{Header: header, Payload: bytes.Clone(payload)})
}

// noteCount takes the counts in a sender report. A count of packets that has not moved proves that the silence is the sender's own.
func (u *uplink) noteCount(now mono.Time, reported counts) {
	count := reported.packets
	t := u.track
	rests := count == u.reported && now.Sub(t.heardAt()) >= feed.RestsAfter
	switch {
	case !t.source.MayRest() || t.refused:
	case u.losses.highest != 0:
		u.recallCounted(now, count)
		if t.source.Kind == media.Screen && u.layer != media.NoLayer && now.Sub(u.heardAt) >= feed.RestsAfter {
			u.judgeRest(now, reported)
		}
		t.pub.wake(now)
	case count > 0:
		t.askAfterLoss(now)
	}
	u.reported = count
	if rests {
		u.repeatIfWanted(now)
	}
}

// noteUnreportedRest is for an encoder that reports only along with its pictures, as ffmpeg does. Its sound shows that the line holds none up.
func (u *uplink) noteUnreportedRest(now mono.Time) {
	t := u.track
	if t.source.Encoder && t.announced && !t.withheld() && u.reports.notedAt <= u.packetAt &&
		now.Sub(t.heardAt()) >= feed.RestsAfter && now.Sub(t.pub.mediaAt) < feed.QuietAfter {
		u.repeatIfWanted(now)
	}
}

func (u *uplink) repeatIfWanted(now mono.Time) {
	if u.gate.tries > 0 && u.layer != media.NoLayer && !u.track.lacksNews(u) && u.repeats.Take(now, feed.KeyframeInterval, feed.KeyframeInterval) && u.hasKeptAll() {
		if unaired := u.hasUnaired(); !unaired || u.track.offAir() {
			u.repeatKept(now, unaired)
		}
	}
}

func (t *track) offAir() bool {
	return t.source.Voice.Language == "" && !t.pub.Meeting.Pin.Airs(t.source.Kind, t.source.Voice.Screen, t.source.Participant)
}

// hasUnaired reports whether two of the kept frames, which are sorted, came off air. One alone was still showing as it came on air.
func (s *still) hasUnaired() bool {
	begun, ended := false, false
	for _, p := range s.kept {
		if ended && p.OffAir {
			return true
		}
		begun = begun || p.OffAir
		ended = ended || begun && p.Last
	}
	return false
}

func (u *uplink) hasKeptAll() bool {
	u.sortKept()
	if !u.rebased || u.keptWhole() == 0 || u.usedUp() {
		return false
	}
	first := &u.kept[0]
	return first.Key && first.Layer == u.layer && first.Seq+media.Seq(len(u.kept)-1) == u.track.newest[u.layer]
}

func (s *still) sortKept() {
	slices.SortFunc(s.kept, func(a, b media.Packet) int { return cmp.Compare(a.Seq, b.Seq) })
}

// keptWhole is how many of the kept packets come before the end of the last whole frame.
func (s *still) keptWhole() int {
	count := len(s.kept)
	for count > 0 && !s.kept[count-1].Last {
		count--
	}
	return count
}

// repeatKept dates the frames now and close together, so that a viewer shows only the last and shows it at once.
// A frame whose end is missing keeps its date, which that end will have.
func (u *uplink) repeatKept(now mono.Time, unaired bool) {
	t := u.track
	whole, seq := u.keptWhole(), t.newest[u.layer]
	if slices.ContainsFunc(u.kept[whole:], func(p media.Packet) bool { return len(p.Payload) > 0 }) {
		seq++ // an unused number keeps relays from taking that frame's head for all of it
	}
	u.kept = append(copiesOf(u.kept[:whole], u.startTimestamp+rewrite.VideoTicks(now.Sub(u.startAt))), u.kept[whole:]...)
	for i := range u.kept {
		seq++
		p := &u.kept[i]
		p.Seq, p.Repeat = seq, true
		header := p.Header
		header.OffAir = unaired // the cascade may have heard of a later scene
		t.pub.pool.pass(now, header, p.Payload)
	}
	u.losses.forgetBefore(u.lastKey) // their numbers have gone to the copies
	u.shift, t.newest[u.layer] = u.shift+seq-t.newest[u.layer], seq
	u.gate.serve(now, u.kept[0].Seq)
}

// copiesOf returns whole frames marked as copies, the last of them dated at a timestamp.
func copiesOf(packets []media.Packet, timestamp uint32) (copies []media.Packet) {
	left := uint32(0) // frames
	for _, p := range packets {
		if p.Last {
			left++
		}
	}
	for _, p := range packets {
		p.Timestamp = timestamp
		if left > 1 {
			p.Timestamp -= finalLead + left
		}
		if !p.Last {
			copies = append(copies, p)
			continue
		}
		payload, notes := codec.Detach(&p)
		notes.Copy, left = protocol.EarlyCopy, left-1
		if left == 0 {
			notes.Copy = protocol.FinalCopy
		}
		p.Last = false
		for _, piece := range codec.MakeRoom(p.Codec, codec.Notes{}.Attach(p.Codec, payload)) {
			p.Payload = piece.Payload
			copies = append(copies, p)
			p.First, p.Key = false, false
		}
		last := &copies[len(copies)-1]
		last.Last, last.Payload = true, notes.Attach(p.Codec, last.Payload)
	}
	return copies
}
