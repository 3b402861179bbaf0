package congestion

import "trunkline/internal/base/units"

// passage is what got through of a range of packets. It rests on the times of sending, so jitter does not touch it.
type passage struct {
	// rate is that of the packets between the first and the last. If the link had no room for either, it is the capacity.
	rate    units.Rate
	span    micros
	loss    float64
	holes   int  // runs of losses
	unheard bool // the report of over a quarter was lost
	// Of the losses right before an arrival, when the link came nearest to having room.
	firstLoss, lastLoss int64
	least, most         micros // of the delays
}

// passage takes the packets whose reports were lost to have fared like the rest.
func (h *history) passage(first, last int64) passage {
	p := passage{span: h.at(last).sent - h.at(first).sent, firstLoss: last, lastLoss: last}
	var sent, reported, came, missing, unknown int
	for i := first; i <= last; i++ {
		packet, bytes := h.at(i), 0
		if i != first && i != last {
			bytes = int(packet.bytes)
		}
		switch sent += bytes; packet.fate {
		case unreported:
			unknown++
		case lost:
			reported, missing = reported+bytes, missing+1
			if missing == 1 || h.at(i-1).fate != lost {
				p.holes++
			}
		case arrived, overtaken:
			if i > first && h.at(i-1).fate == lost {
				p.firstLoss, p.lastLoss = min(p.firstLoss, i-1), i-1
			}
			if came == 0 || packet.delay()-p.least < 0 {
				p.least = packet.delay()
			}
			if came == 0 || packet.delay()-p.most > 0 {
				p.most = packet.delay()
			}
			reported, came = reported+bytes, came+bytes
		}
	}
	count := int(last-first) + 1
	p.rate = rateOf(sent, int64(p.span)).Times(float64(came) / float64(max(1, reported)))
	p.loss, p.unheard = float64(missing)/float64(max(1, count-unknown)), 4*unknown > count
	return p
}

// fullRate is the rate of the passage between two losses. The first may have been a random one, before a policer's
// tokens ran out. So the later half counts instead if it surely passed less.
func (h *history) fullRate(first, last int64) units.Rate {
	whole, half := h.passage(first, last), h.passage((first+last)/2, last)
	if later := h.passage(half.firstLoss, half.lastLoss); half.holes >= 2*tailHoles && later.span > 0 && later.rate < whole.rate.Times(apart) {
		return h.fullRate(half.firstLoss, half.lastLoss)
	}
	return whole.rate
}

// stopped reports whether the sender stood still for much of a range of packets, as one does that is short of CPU.
func (h *history) stopped(first, last int64) bool {
	long := max(microsOf(tailTime), (h.at(last).sent-h.at(first).sent)/4)
	for i := first + 1; i <= last; i++ {
		if h.at(i).sent-h.at(i-1).sent > long {
			return true
		}
	}
	return false
}
