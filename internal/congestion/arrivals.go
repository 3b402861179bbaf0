package congestion

import "trunkline/internal/base/units"

const (
	// arrivalResolution is that of WebRTC's transport-wide feedback.
	arrivalResolution = 250
	// leadIn is how many packets before a train may be counted with it, since it may have waited for them.
	leadIn = 8
	// leastSteps is the fewest gaps between arrivals that give a rate.
	leastSteps = 3
)

// arrivals is what the arrival times of a range of packets show.
type arrivals struct {
	// proved is timed from when they would have begun to arrive over an empty link. So jitter, pauses and
	// queues, which can squeeze them together, only ever lower it.
	proved      units.Rate
	least, most units.Rate // the rate from the first arrival to the last, with room for jitter
	bytes       int
	span        micros
	stretch     micros // by how much the last waited longer than the first
	steps       int    // gaps that can be measured
	even        bool   // they are all alike
	// A queue delays each part more than the last. Jitter delays only the start, and a pause adds one step.
	stretched bool
}

func (m *meter) timeArrivals(first, last int64) (a arrivals) {
	h, empty, jitter := &m.history, m.baseline.sample, m.jitter.mean
	for first < last && h.at(first).fate != arrived {
		first++
	}
	for last > first && h.at(last).fate != arrived {
		last--
	}
	begin, end := h.at(first), h.at(last)
	if end.fate != arrived {
		return a
	}
	var steepest, widest micros
	before, midway, bytes, toMidway := begin, begin, 0, 0
	for i := first + 1; i <= last; i++ {
		packet := h.at(i)
		if packet.came() || packet.sent == end.sent { // a link with no room drops only the end of a burst
			bytes += int(packet.bytes)
		}
		if packet.fate != arrived {
			continue
		}
		if 2*i <= first+last {
			midway, toMidway = packet, bytes
		}
		if packet.arrival-before.arrival >= 2*arrivalResolution {
			a.steps++
		}
		steepest, widest, before = max(steepest, packet.delay()-before.delay()), max(widest, packet.arrival-before.arrival), packet
	}
	a.bytes, a.span, a.stretch = bytes+int(begin.bytes), end.arrival-begin.arrival, end.delay()-begin.delay()
	a.even = widest*micros(a.steps) < a.span*5/4
	if m.jitter.samples == 0 && !a.even { // a line's first burst comes before its jitter is measured
		jitter = usualJitter
	}
	a.stretched = a.steps >= leastSteps && a.stretch >= shallowQueue+jitter && 2*steepest < a.stretch && 4*(end.delay()-midway.delay()) >= a.stretch
	a.most = rateOf(bytes, int64(max(a.span/2, a.span-jitter)))
	// A pause may have squeezed the first half together.
	a.least = min(rateOf(bytes, int64(a.span+2*(jitter+arrivalResolution))), rateOf(bytes-toMidway, int64(end.arrival-midway.arrival)))

	bytes = a.bytes - int(empty.bytes) // their time is part of the empty link's delay
	for i := first; ; bytes += int(h.at(i).bytes) {
		took := max(0, end.arrival-h.at(i).sent-empty.delay)
		a.proved = max(a.proved, rateOf(bytes, int64(took+min(jitter/2, took/8)+arrivalResolution))) // the empty link's delay holds some jitter
		i--
		if i < max(first-leadIn, h.oldest) || !h.at(i).came() {
			return a
		}
	}
}
