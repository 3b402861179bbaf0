package congestion

import "trunkline/internal/base/units"

// A collapse is a loss of collapseLoss or more, in collapseRuns runs or more, over at least
// collapseSpan of sending. An outage is one run.
const (
	collapseLoss = 0.7
	collapseRuns = 5
	collapseSpan = 150 * millisecond
)

// collapse finds a link so overloaded both ways that too few reports arrive to fill a window.
// Its rate is the share that arrived of what was sent.
func (h *history) collapse(from int64) (rate units.Rate, ok bool) {
	// Beyond so many arrivals, a window does better.
	const enoughArrivals = 8 * collapseRuns
	var sent, missing, came, arrivals, runs, unknown int
	for i := h.newest; i > max(from, h.oldest) && arrivals < enoughArrivals; i-- {
		packet := h.at(i)
		switch sent += int(packet.bytes); {
		case packet.fate == unreported:
			unknown++
		case packet.fate != lost:
			came, arrivals = came+int(packet.bytes), arrivals+1
		case !packet.probe:
			if missing += int(packet.bytes); h.at(i-1).fate == lost {
				continue
			}
			span, loss := h.at(h.newest).sent-packet.sent, float64(missing)/float64(missing+came)
			if runs++; runs >= collapseRuns && span >= collapseSpan && loss >= collapseLoss && unknown >= arrivals {
				return rateOf(sent, int64(span)).Times(1 - loss), true
			}
		}
	}
	return 0, false
}
