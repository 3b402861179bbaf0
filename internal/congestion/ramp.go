package congestion

import (
	"math"

	"trunkline/internal/base/units"
)

const (
	// A ramp is sought in the last rampSpan of sending. It must last leastRampSpan, and have rampPackets arrivals in each of its parts.
	rampSpan      = 400 * millisecond
	leastRampSpan = 60 * millisecond
	rampParts     = 3
	rampPackets   = 4
	// The wait must rise by leastRamp more than jitter can explain.
	leastRamp = 3 * millisecond
	// rampIdle is the longest gap in the sending that counts as none, beyond the time of the packet before it.
	rampIdle = 5 * millisecond
	// A queue that holds deepQueue has room for the wait to stand, which jitter cannot feign.
	deepQueue = 150 * millisecond
	// rampMargin lets the queue that has built up drain.
	rampMargin = 0.98
)

// ramp finds an estimate that is a little too high, before the queue is full or has stood for a window:
// while the pacer was never idle, the least wait rose from each part of that time to the next.
func (h *history) ramp(from int64, pacing units.Rate) (capacity units.Rate, ok bool) {
	if pacing >= units.Unlimited {
		return 0, false
	}
	start := h.pacedSince(from, pacing)
	length := (h.newest - start + 1) / rampParts
	if length < rampPackets {
		return 0, false
	}
	start = h.newest + 1 - rampParts*length
	origin := h.at(h.newest).delay()
	var least [rampParts]micros
	var at [rampParts]int64
	var jitter micros
	for part := range int64(rampParts) {
		most := micros(math.MinInt32)
		least[part] = math.MaxInt32
		for i := start + part*length; i < start+(part+1)*length; i++ {
			if packet := h.at(i); packet.fate == arrived {
				wait := packet.delay() - origin - microsOf(pacing.Time(int(packet.bytes)))
				if most = max(most, wait); wait < least[part] {
					least[part], at[part] = wait, i
				}
			}
		}
		if most < least[part] {
			return 0, false
		}
		jitter += (most - least[part]) / rampParts
	}
	rise := least[2] - least[0]
	jitter = max(0, jitter-rise/2) // the rest is the ramp's own
	if rise < leastRamp+jitter*3/2 || 4*(least[1]-least[0]) < rise || 4*(least[2]-least[1]) < rise {
		return 0, false
	}
	span := h.at(at[2]).sent - h.at(at[0]).sent
	return pacing.Times(rampMargin * float64(span) / float64(span+rise)), span >= leastRampSpan && 3*rise < span
}

// pacedSince is the first packet of the newest stretch, without probes, in which the pacer was never idle.
func (h *history) pacedSince(from int64, pacing units.Rate) int64 {
	last, start := h.at(h.newest).sent, h.newest
	var busy micros
	for ; start > max(from, h.oldest); start-- {
		before, packet := h.at(start-1), h.at(start)
		busy += microsOf(pacing.Time(int(before.bytes)))
		if span := last - before.sent; before.probe || packet.probe || span > rampSpan || span > busy+2*rampIdle ||
			packet.sent-before.sent > rampIdle+microsOf(pacing.Time(int(before.bytes)+maxProbeBytes)) {
			break
		}
	}
	return start
}
