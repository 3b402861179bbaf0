package congestion

import "trunkline/internal/base/units"

// A download makes delays zigzag as jitter does, above all in slow start. But it cannot get between packets that left together.
// Such pairs cross a shared link evenly and at its whole rate, and a jittery one in clumps.
const (
	// The usual spacing is a mean over about manyPairs. A line that has become slower shows in the latest fewPairs.
	manyPairs = 64
	// Fewer than surePairs must be all the more even to rule out jitter.
	surePairs = 16
	// Pairs that are faster than spacedRate may have been held up as one, which would hide jitter.
	spacedRate = 50 * units.Mbps
	// evenGaps is two ticks of a report's clock.
	evenGaps = millisecond / 2
)

// pace is a moving mean of the sizes of packets, and of the gaps before them.
type pace struct{ bytes, gap int32 }

func (p *pace) add(bytes uint16, gap micros, over int32) {
	p.bytes += (int32(bytes) - p.bytes) / over
	p.gap += (int32(gap) - p.gap) / over
}

func (p *pace) rate() units.Rate { return rateOf(int(p.bytes), int64(p.gap)) }

// spacing follows the pairs.
type spacing struct {
	pairs         int32
	fresh         int32 // of those, since the capacity was last set
	usual, latest pace
	widest        micros // by which a gap has lately exceeded the usual one
	confirmed     int64  // the latest packet of a pair that was not much slower than usual
}

// add takes a packet that has arrived.
func (s *spacing) add(h *history, index int64) {
	before, packet := h.at(index-1), h.at(index)
	if !paired(before, packet) {
		return
	}
	gap := min(packet.arrival-before.arrival, longestPacket)
	s.pairs, s.fresh = min(s.pairs+1, manyPairs), min(s.fresh+1, manyPairs)
	s.usual.add(packet.bytes, gap, s.pairs)
	s.latest.add(packet.bytes, gap, min(s.pairs, fewPairs))
	own := micros(int64(s.usual.gap) * int64(packet.bytes) / int64(s.usual.bytes))
	s.widest = max(gap-own, s.widest-s.widest/(4*manyPairs))
	if gap <= 2*own {
		s.confirmed = index
	}
}

// lineRate is that of the whole line, whoever shares it, or zero if pairs do not show it.
func (s *spacing) lineRate() units.Rate {
	if s.pairs < fewPairs || s.usual.rate() >= spacedRate {
		return 0
	}
	return min(s.usual.rate(), s.latest.rate())
}

// even reports whether pairs arrive at less than fastLink, and more evenly than jitter leaves them. Others may
// share that queue, which the padding that finds a policer would overflow.
func (s *spacing) even() bool {
	return s.pairs >= 2*fewPairs && s.widest <= evenGaps && s.usual.rate() < fastLink
}

// delayNoise is the mean of the jitter that others' traffic cannot have caused.
func (m *meter) delayNoise() micros {
	s := &m.spacing
	if s.lineRate() != 0 && s.widest < leastWait*micros(min(s.pairs, surePairs))/surePairs {
		return s.widest
	}
	return max(m.jitter.mean, min(s.widest, mostJitter))
}

func paired(before, packet *record) bool {
	return before.fate == arrived && packet.fate == arrived && before.sent == packet.sent && packet.bytes > smallPacket
}
