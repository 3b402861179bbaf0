package congestion

import "trunkline/internal/base/units"

// delivery is what got through of a range of packets. It rests on the times of sending, so jitter does not touch it.
type delivery struct {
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

// delivery takes the packets whose reports were lost to have fared like the rest.
func (h *history) delivery(first, last int64) delivery {
	d := delivery{span: h.at(last).sent - h.at(first).sent, firstLoss: last, lastLoss: last}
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
				d.holes++
			}
		case arrived, overtaken:
			if i > first && h.at(i-1).fate == lost {
				d.firstLoss, d.lastLoss = min(d.firstLoss, i-1), i-1
			}
			if came == 0 || packet.delay()-d.least < 0 {
				d.least = packet.delay()
			}
			if came == 0 || packet.delay()-d.most > 0 {
				d.most = packet.delay()
			}
			reported, came = reported+bytes, came+bytes
		}
	}
	count := int(last-first) + 1
	d.rate = rateOf(sent, int64(d.span)).Times(float64(came) / float64(max(1, reported)))
	d.loss, d.unheard = float64(missing)/float64(max(1, count-unknown)), 4*unknown > count
	return d
}

// fullRate is the rate of the delivery between two losses. The first may have been a random one, before a policer's
// tokens ran out. So the later half counts instead if it surely passed less.
func (h *history) fullRate(first, last int64) units.Rate {
	whole, half := h.delivery(first, last), h.delivery((first+last)/2, last)
	if later := h.delivery(half.firstLoss, half.lastLoss); half.holes >= 2*tailHoles && later.span > 0 && later.rate < whole.rate.Times(apart) {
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
