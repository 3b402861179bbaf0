package congestion

import (
	"math"
	"time"

	"trunkline/internal/sys/mono"
)

// A link that has become thin under a light load shows no queue and no loss, and the next rise in
// load would overflow it. But it takes longer over a large packet than over a small one. Once every
// large packet has been slow for a while, a train of padding settles the matter.
const (
	largePacket = 600
	smallPacket = 200
	// slowFor is how long no large packet may have been quick.
	slowFor = 200 * millisecond
	// A large packet is slow when it takes leastSlowness more than the estimate explains, within slowMargin.
	leastSlowness = 1500
	slowMargin    = 1.3
	// Each false alarm is put down to jitter, up to mostJitter, of which jitterFade is forgotten with each large packet.
	mostJitter = 20 * millisecond
	jitterFade = 0.0005
	// soundEvery is how often a link that carries no large packet is sent one of padding.
	soundEvery = 400 * time.Millisecond
	// One that was lost, or whose report was, is followed soundHaste times as soon.
	soundHaste = 4
)

type sounding struct {
	largeAt mono.Time // when a large packet was last sent
	latest  int64     // its number
	jitter  float64   // in microseconds

	// Since the last large packet that was quick:
	quickAt, slowAt micros // when it, and the latest slow one, were sent
	large           sample // the least waits, beyond the baseline
	small           micros
}

func (s *sounding) restart(sent micros) {
	s.quickAt, s.slowAt, s.large.delay, s.small = sent, sent, math.MaxInt32, math.MaxInt32
}

// usualTime is the most that a link of the estimated capacity adds to a packet's delay.
func (e *Estimator) usualTime(bytes uint16) micros {
	usual := leastSlowness + max(micros(e.sounding.jitter), 2*e.drag.jitter)
	if e.capacity != 0 {
		usual += microsOf(e.capacity.Times(1 / slowMargin).Time(int(bytes)))
	}
	return usual
}

// sound takes a packet that has arrived.
func (e *Estimator) sound(packet *record) {
	s, waited := &e.sounding, packet.delay()-e.baseline.delay
	switch {
	case packet.bytes <= smallPacket:
		s.small = min(s.small, max(0, waited))
	case packet.bytes < largePacket:
	case e.updated == 0 || waited < e.usualTime(packet.bytes):
		s.jitter *= 1 - jitterFade
		e.prober.outdated = e.prober.outdated || e.outran(packet.bytes, waited)
		s.restart(packet.sent)
	default:
		if s.slowAt = packet.sent; waited < s.large.delay {
			s.large = sample{waited, packet.bytes}
		}
	}
}

// outran reports whether a packet took under half of the time that a link of the estimated capacity would have.
func (e *Estimator) outran(bytes uint16, waited micros) bool {
	return e.capacity != 0 && 2*waited+leastSlowness < microsOf(e.capacity.Time(int(bytes)-int(e.baseline.bytes)))
}

// suspect orders a train if large packets have been slow for long enough.
func (e *Estimator) suspect(now mono.Time) {
	s := &e.sounding
	if s.slowAt-s.quickAt < slowFor || s.small == math.MaxInt32 {
		return
	}
	took, bytes := s.large.delay-s.small, s.large.bytes
	s.restart(s.slowAt)
	if took >= e.usualTime(bytes) {
		e.doubt(now, rateOf(int(bytes), int64(took)), took)
	}
}

// nextSounding is when a large packet of padding is due, or mono.Never.
func (e *Estimator) nextSounding() mono.Time {
	if !e.survey.wary || e.survey.holding {
		return mono.Never
	}
	s, h, gap := &e.sounding, &e.history, soundEvery
	if e.capacity != 0 { // they take no more of a thin link than trains do
		gap = max(gap, e.capacity.Times(probeShare).Time(maxProbeBytes))
	}
	if h.oldest <= s.latest && s.latest < h.newest && (h.at(s.latest).fate == lost || h.at(s.latest).fate == unreported) {
		gap /= soundHaste
	}
	return s.largeAt.Add(gap)
}
