package subscribe

import (
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
	"trunkline/internal/congestion"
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
	due      int // bytes of video so far
	proofs   int // how often it has looked whether a burst is needed
	proofAt  mono.Time
}

// losesOften reports whether a client has lately asked for repairs, on a last mile that is not known to lose little.
func (d *downlink) losesOften(now mono.Time) bool {
	if !d.out.HasTWCC() {
		return now < d.mile.restFrom && !d.cadence.pressed
	}
	return d.lossCredit.credible(now) && d.mile.estimator.Loss() >= oftenLost
}

// followFrame sends the padding that would show the loss of a frame's end, and returns when more is due.
// A base frame would wait for the next one to show the gap, and then a round trip. Losses come in runs, so
// where that round trip is long, a second packet follows the first.
func (d *downlink) followFrame(now mono.Time, s *slot) mono.Time {
	if s.tail == nil {
		return d.chaseTail(now, s)
	}
	if s.Frame != nil {
		return mono.Never
	}
	first, atOnce := s.followedAt < s.sentAt, s.Playing == protocol.Low && (d.mile.lossy() || d.mile.hurried && !d.mile.limited)
	switch due := s.followedAt.Add(lossRun); {
	case !atOnce && now.Sub(s.frameAt) <= feed.QuietAfter:
		return mono.Never
	case !first && now < due:
		return due
	}
	d.sendFollower(now, s, s.tail)
	if first && atOnce && d.mile.hurried && d.mile.limited {
		return now.Add(lossRun)
	}
	if s.source.MayRest() {
		s.chased = s.tail
	}
	s.tail = nil
	return d.chaseTail(now, s)
}

func (d *downlink) sendFollower(now mono.Time, s *slot, tail *media.Packet) {
	d.mile.pacer.Spend(now, d.out.Pad(now, &s.Stream, tail, 1, false))
	s.followedAt = now
}

// sendPadding sends the packets that carry no media, and returns when more are due.
func (sub *Subscriber) sendPadding(now mono.Time, slots []*slot) mono.Time {
	next := mono.Never
	for _, s := range slots {
		next = min(next, sub.followFrame(now, s))
	}
	if sub.handover.given {
		return mono.Never
	}
	if sub.mile.estimator.NextProbe() <= now && (sub.mile.estimator.InDoubt() || !slices.ContainsFunc(sub.showing, (*slot).midSmallFrame)) {
		if s := sub.paddingSlot(); s != nil {
			packets, size := sub.mile.estimator.Probe(now)
			sub.pad(now, s, packets*size)
		}
	}
	return min(next, sub.rehearse(now), sub.survey(now), max(sub.mile.estimator.NextProbe(), now.Add(time.Millisecond)))
}

// midSmallFrame is true of a slot whose frame a probe would hold up, and which is soon done.
func (s *slot) midSmallFrame() bool { return s.MidFrame() && s.Frame.Bytes < feed.LargeFrame }

func (sub *Subscriber) rehearse(now mono.Time) mono.Time {
	r := &sub.mile.rehearsal
	if r.ends == 0 && sub.mile.used > 0 && sub.out.HasTWCC() {
		r.ends, r.at, r.proofAt = now.Add(rehearsalSpan), now, now.Add(rehearsalSpan/2)
	}
	if r.proofs < mostProofs && r.ends != 0 && now >= r.proofAt && sub.mile.estimator.Heard() {
		// If no keyframe has come yet, a burst of padding shows how the first ones must be paced.
		if s := sub.paddingSlot(); s != nil && s.RTX != 0 && !sub.mile.limited && sub.mile.estimator.BurstRate() == 0 {
			sub.pad(now, s, congestion.ProofBytes*3/2)
		}
		r.proofs, r.proofAt = r.proofs+1, now.Add(proofGap)
	}
	if now >= r.ends || sub.mile.limited || sub.mile.estimator.BurstRate() >= slowRate {
		return mono.Never
	}
	rate := sub.mile.used
	for _, s := range sub.showing {
		if s.playsElsewhere(s.target) { // the last relay loads the link with it
			rate = max(leastRehearsal, rate-s.cost(s.target))
		}
	}
	r.due += rate.Bytes(now.Sub(r.at))
	r.at = now
	// Slots that play send their own share, a frame at a time.
	for _, waiting := range sub.showing {
		if waiting.Playing != waiting.target {
			if s := sub.paddingSlot(); s != nil && s.RTX != 0 {
				sub.pad(now, s, min(r.due-sub.out.VideoBytes, sub.mile.used.Bytes(2*rehearsalStep)))
			}
			return now.Add(rehearsalStep)
		}
	}
	return mono.Never
}

// paddingSlot returns a slot that has an RTX stream, or else is between two frames; or nil.
func (sub *Subscriber) paddingSlot() *slot {
	for _, s := range sub.showing {
		if s.source.Listed && sub.out.Carries(s.source.Codec) && (s.HasRTX(s.source.Codec) || s.Frame == nil) {
			return s
		}
	}
	return nil
}

// pad sends so many bytes of padding, back to back.
func (d *downlink) pad(now mono.Time, s *slot, bytes int) {
	if bytes <= 0 {
		return
	}
	label := d.labels.Packet(media.Header{Source: s.source.Key, Codec: s.source.Codec}, nil)
	for bytes > 0 {
		sent := d.out.Pad(now, &s.Stream, label, transport.MaxPadding, s.HasRTX(label.Codec))
		d.mile.pacer.Spend(now, sent)
		bytes -= sent
	}
}
