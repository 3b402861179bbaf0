package edge

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/feed"
	"trunkline/internal/sys/mono"
)

// A screen or an encoder may rest, and then make no keyframe however it is asked. So its home keeps the last one and all
// since, and sends those again as new packets when somebody waits. Every decoder ends where it was, so the stream goes on from there.

const (
	// mostKept bounds those of one uplink, in bytes. A packet counts as at least leastCharge.
	mostKept = 2 << 20
	// restsAfter is the silence, on all its layers, after which a track may be resting.
	restsAfter = time.Second
)

// still is that part of an uplink.
type still struct {
	kept      []media.Packet // empty once they have been too many
	keptBytes int
	repeats   allowance
}

func (t *track) mayRest() bool { return t.source.Kind == media.Screen || t.source.Encoder }

func (s *still) keep(header media.Header, payload []byte) {
	if header.Key {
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

// noteCount takes the count of packets in a sender report. One that has not moved proves that the silence is the sender's own.
func (c *Client) noteCount(now mono.Time, t *track, u *uplink, count uint32) {
	rests := count == u.reported && now.Sub(t.heardAt()) >= restsAfter
	switch {
	case !t.mayRest() || t.refused:
	case u.losses.highest != 0:
		u.recallCounted(now, count)
		c.wakeSender(now)
	case !t.announced && count > 0 && c.hasRoom(t): // its opening was lost, or came when the meeting was full
		c.askOpening(now, t)
	}
	u.reported = count
	if rests && u.gate.tries > 0 && u.layer != noLayer && !t.lacksNews(u) && u.repeats.take(now, feed.KeyframeInterval, feed.KeyframeInterval) && u.hasKeptAll(t) {
		c.repeatKept(now, t, u)
	}
}

func (u *uplink) hasKeptAll(t *track) bool {
	slices.SortFunc(u.kept, func(a, b media.Packet) int { return cmp.Compare(a.Seq, b.Seq) })
	if !u.rebased || u.keptWhole() == 0 || u.usedUp(t) {
		return false
	}
	first := &u.kept[0]
	return first.Key && first.Layer == u.layer && first.Seq+media.Seq(len(u.kept)-1) == t.newest[u.layer]
}

// keptWhole is how many of the kept packets come before the end of the last whole frame.
func (s *still) keptWhole() int {
	count := len(s.kept)
	for count > 0 && !s.kept[count-1].Last {
		count--
	}
	return count
}

// holdsCopies reports whether any two of a stream's frames are dated as repeatKept dates them.
func holdsCopies(frames []*media.Frame) bool {
	for i := 1; i < len(frames); i++ {
		if frames[i].Packets[0].Timestamp == frames[i-1].Packets[0].Timestamp+1 {
			return true
		}
	}
	return false
}

// repeatKept dates the frames now, so that a viewer shows only the last and shows it at once. They are one tick apart, by which relays and the Go client know them.
// A frame whose end is missing keeps its date, which that end will have.
func (c *Client) repeatKept(now mono.Time, t *track, u *uplink) {
	whole, step := u.keptWhole(), media.Seq(len(u.kept))
	if slices.ContainsFunc(u.kept[whole:], func(p media.Packet) bool { return len(p.Payload) > 0 }) {
		step++ // an unused number keeps relays from taking that frame's head for all of it
	}
	timestamp := u.startTimestamp + videoTicks(now.Sub(u.startAt))
	for i := range u.kept {
		p := &u.kept[i]
		if p.First {
			timestamp++
		}
		p.Seq += step
		if i < whole {
			p.Timestamp = timestamp
		}
		c.shard.pass(now, p.Header, p.Payload)
	}
	u.losses.forgetBefore(u.lastKey) // their numbers have gone to the copies
	u.shift, t.newest[u.layer] = u.shift+step, t.newest[u.layer]+step
	u.gate.keyframe(now, u.kept[0].Seq)
}
