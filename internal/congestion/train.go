package congestion

import (
	"math"

	"trunkline/internal/base/units"
)

const (
	// arrivalResolution is that of WebRTC's transport-wide feedback.
	arrivalResolution = 250
	// leadIn is how many packets before a train may be counted with it, since it may have waited for them.
	leadIn = 8
	// shortHole is the longest run of losses in a burst that is taken to have used the link. A full
	// queue drops only a burst's tail.
	shortHole = 2
	// beatSlack is how much the gaps of a train may differ through the clocks and timers on its way.
	beatSlack = 2 * millisecond
)

type trainResult struct {
	proved  units.Rate // the least capacity that can have carried it
	length  int        // its packets up to the last that arrived
	waited  micros     // its last packet to arrive, in the queue
	cutOff  bool       // its tail was lost, or the report of it
	dropped bool       // its tail was reported lost
	unheard bool       // the report of a quarter of it or more was lost
	refused bool       // most of its last quarter was reported lost
	bytes   int        // that arrived
	steps   int        // in which they arrived
	spread  micros     // from the first arrival to the last
	holes   int
	spaced  bool       // a bottleneck spread it out
	even    bool       // its packets came at one interval
	slope   units.Rate // from its first arrival to its last
}

// train measures one. Its time counts from when a packet would have arrived over an empty link, not
// from when its first one did. So jitter, pauses and queues, which can squeeze a train together,
// only ever lower the result.
func (h *history) train(first, last int64, empty sample, known units.Rate) trainResult {
	if first < h.oldest {
		return trainResult{}
	}
	result := h.timeTrain(first, last, empty)
	var arrivals steps
	unknown, bytes, missed := int64(0), 0, 0
	for i := first; i <= last; i++ {
		switch packet := h.at(i); packet.fate {
		case unreported:
			unknown++
		case arrived:
			arrivals.add(packet.arrival)
			result.bytes += int(packet.bytes)
			bytes, missed = bytes+missed+int(packet.bytes), 0
		case lost:
			if bytes > 0 { // a full queue drops only a burst's tail, so this one used the link
				missed += int(packet.bytes)
			}
			if i == first || h.at(i-1).fate != lost {
				result.holes++
			}
		default:
		}
	}
	result.unheard, result.spaced = 4*unknown > last-first, arrivals.spaced()
	result.steps, result.spread = arrivals.count, arrivals.spread
	result.slope = rateOf(max(0, bytes-int(h.at(first).bytes)), int64(arrivals.spread))
	result.refused = h.refused(last-(last-first)/4, last)
	if rate, ok := h.beat(first, last); ok {
		result.even = true
		result.spaced = result.spaced || arrivals.count >= fewSteps && arrivals.spread >= 2*shallowQueue
		// Then its holes have used the link too, and the empty link's delay hardly matters.
		result.proved = max(result.proved, min(rate, rateOf(result.length*int(h.at(first).bytes), int64(result.waited))))
	} else if arrivals.arrivals == result.length && (result.dropped || result.proved > known.Times(goodNews)) {
		// Timed from a large packet, fewer bytes are left to share the train's own jitter. So both count.
		result.proved = (result.proved + h.timeTrain(first, last, h.emptiest(empty, result.proved)).proved) / 2
	}
	return result
}

// beat is the rate of a train whose neighbours arrived at one interval, as they do behind a bottleneck with no jitter.
func (h *history) beat(first, last int64) (rate units.Rate, ok bool) {
	var pairs tally
	shortest, longest := micros(math.MaxInt32), micros(0)
	for i := first + 1; i <= last; i++ {
		if before, packet := h.at(i-1), h.at(i); before.fate == arrived && packet.fate == arrived {
			gap := packet.arrival - before.arrival
			pairs.add(packet.bytes, gap)
			shortest, longest = min(shortest, gap), max(longest, gap)
		}
	}
	return rateOf(pairs.bytes, pairs.time+int64(longest-shortest+arrivalResolution)), pairs.count >= leastProof && shortest >= leastStep && longest-shortest <= beatSlack+shortest/4
}

// emptiest is the packet whose delay is least once its own time at a rate is taken off. On a thin link the
// least delay is that of a small packet, and where those are few it holds much jitter.
func (h *history) emptiest(least sample, rate units.Rate) sample {
	bare := func(s sample) micros { return s.delay - microsOf(rate.Time(int(s.bytes))) }
	for i := h.oldest; i <= h.newest && rate > 0; i++ {
		if packet := h.at(i); packet.fate == arrived && bare(sample{packet.delay(), packet.bytes})-bare(least) < 0 {
			least = sample{packet.delay(), packet.bytes}
		}
	}
	return least
}

func (h *history) timeTrain(first, last int64, empty sample) trainResult {
	end := last
	for end >= first && h.at(end).fate != arrived {
		end--
	}
	if end < first {
		return trainResult{cutOff: true}
	}
	took := func(from int64) micros { return h.at(end).arrival - h.at(from).sent - empty.delay + arrivalResolution }
	result := trainResult{length: int(end-first) + 1, waited: took(end), cutOff: 4*(last-end) > last-first}
	result.dropped = result.cutOff && h.at(end+1).fate == lost && h.at(last).fate == lost
	bytes := -int(empty.bytes) // their time is part of the empty link's delay
	var hole tally
	for i := end; i >= max(first-leadIn, h.oldest); i-- {
		packet := h.at(i)
		if packet.fate != arrived && packet.fate != overtaken {
			hole.add(packet.bytes, 0)
			continue
		}
		if end == last && packet.sent == h.at(end).sent && hole.count <= shortHole {
			bytes += hole.bytes
		}
		bytes, hole = bytes+int(packet.bytes), tally{}
		if i <= first+(end-first)/4 {
			result.proved = max(result.proved, rateOf(bytes, int64(took(i))))
		}
	}
	return result
}

// refused reports whether at least three quarters of a range of packets were reported lost.
func (h *history) refused(first, last int64) bool {
	var missing, came int
	for i := first; i <= last; i++ {
		if fate := h.at(i).fate; fate == lost {
			missing++
		} else if fate != unreported {
			came++
		}
	}
	return missing > 0 && missing >= 3*came
}
