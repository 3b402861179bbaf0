package subscribe

import (
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/transport"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	// oftenLost is the loss at which two in a row, or a lost resend, would freeze a tile every few minutes.
	oftenLost = 0.007
	// lossRun outlasts most runs of lost packets.
	lossRun = 10 * time.Millisecond
	// chaseFor outlasts any outage that a connection survives.
	chaseFor = 30 * time.Second
	// fullPadding fills a packet. It is no multiple of four, so that some of it is left for the end.
	fullPadding = 1103
)

// losesOften reports whether a client has lately asked for repairs, on an access link that is not known to lose little.
func (sub *Subscriber) losesOften(now mono.Time) bool {
	if !sub.out.HasTWCC() {
		return now < sub.access.pauseFrom && !sub.scheduler.cadence.busy
	}
	return sub.lossCredit.credible(now) && sub.access.estimator.Loss() >= oftenLost
}

// followFrame sends the padding that would show the loss of a frame's end, and returns when more is due.
// A base frame would wait for the next one to show the gap, and then a round trip. Losses come in runs, so
// where that round trip is long, a second packet follows the first. A static source's frame may be the
// last for minutes, so its padding is repeated until the viewer has reported it.
func (s *slot) followFrame(now mono.Time) mono.Time {
	if s.tail == nil || s.Frame != nil {
		return mono.Never
	}
	a, first, due := &s.sub.access, s.followedAt < s.sentAt, s.followedAt.Add(lossRun)
	atOnce := s.Playing == protocol.Low && (a.lossy() || a.hurried && !a.limited)
	switch {
	case s.chases && (now.Sub(s.sentAt) > chaseFor || s.Playing == media.NoLayer):
		s.tail = nil
		return mono.Never
	case s.chases:
		due = s.followedAt.Add(feed.QuietAfter)
	case !atOnce && now.Sub(s.frameAt) <= feed.QuietAfter:
		return mono.Never
	}
	if !first && now < due {
		return due
	}
	a.pacer.Spend(now, s.sub.out.Pad(now, &s.Stream, s.tail, 1, false))
	s.followedAt = now
	if first && !s.chases && atOnce && a.hurried && a.limited {
		return now.Add(lossRun)
	}
	s.chases = s.chases || s.source.MayRest()
	if s.chases {
		return now.Add(feed.QuietAfter)
	}
	s.tail = nil
	return mono.Never
}

// sendPadding sends the packets that carry no media, and returns when more are due.
func (sub *Subscriber) sendPadding(now mono.Time) mono.Time {
	next, e := mono.Never, &sub.access.estimator
	for _, s := range sub.showing {
		next = min(next, s.followFrame(now))
	}
	if sub.handover.given {
		return mono.Never
	}
	if e.NextProbe() <= now && (e.InDoubt() || !slices.ContainsFunc(sub.showing, (*slot).midSmallFrame)) {
		if s := sub.paddingSlot(); s != nil {
			packets, size := e.Probe(now)
			sub.pad(now, s, packets*size, false)
		}
	}
	return min(next, sub.probeAtStartup(now), max(e.NextProbe(), now.Add(time.Millisecond)))
}

// midSmallFrame is true of a slot whose frame a probe would hold up, and which is soon done.
func (s *slot) midSmallFrame() bool { return s.MidFrame() && s.Frame.Bytes < feed.LargeFrame }

// paddingSlot returns a slot that has an RTX stream, or else is between two frames; or nil.
func (sub *Subscriber) paddingSlot() *slot {
	for _, s := range sub.showing {
		if s.source.Listed && sub.out.Carries(s.source.Codec) && (s.HasRTX(s.source.Codec) || s.Frame == nil) {
			return s
		}
	}
	return nil
}

// pad sends at least so many bytes back to back, and returns how many they were. If it is paced, they are full packets, and may be fewer.
func (sub *Subscriber) pad(now mono.Time, s *slot, bytes int, paced bool) (sent int) {
	like, each := sub.scheduler.arena.Packet(media.Header{Source: s.source.Key, Codec: s.source.Codec}, nil), transport.MaxPadding
	if paced {
		each = fullPadding
	}
	for sent < bytes && (!paced || sub.access.pacer.Ready(now)) {
		size := sub.out.Pad(now, &s.Stream, like, each, s.HasRTX(like.Codec))
		sub.access.pacer.Spend(now, size)
		sent += size
	}
	return sent
}
