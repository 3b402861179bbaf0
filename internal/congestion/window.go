package congestion

import "trunkline/internal/base/units"

const (
	// A window is the newest windowSpan of arrivals, and at least windowPackets of them.
	windowSpan    = 250 * millisecond
	windowPackets = 6
	// longestPacket is how long a link of 100 kbps takes over a large packet.
	longestPacket = 100 * millisecond
	// fewPairs is how many pairs of packets give a rough rate.
	fewPairs = 4
)

// tally adds up packets and the time that they took.
type tally struct {
	count int
	bytes int
	time  int64 // in microseconds
}

func (t *tally) add(bytes uint16, took micros) {
	t.count++
	t.bytes += int(bytes)
	t.time += int64(took)
}

func (t tally) rate() units.Rate { return rateOf(t.bytes, t.time) }

func rateOf(bytes int, microseconds int64) units.Rate {
	return units.Rate(int64(bytes) * 8e6 / max(1, microseconds))
}

// window sums up the newest arrivals.
type window struct {
	whole     bool
	offered   tally  // all packets, over the time of sending
	delivered tally  // those that arrived, over the time of arriving; gaps whose reports were lost do not count
	adjacent  tally  // those that arrived right after the packet before, over the gaps to it
	together  tally  // of those, the larger ones that left with it
	longest   micros // of adjacent's gaps
	lost      int
	stretch   micros // by how much the delay has grown
	least     sample // of the delays
}

// overflows reports whether much more was lost than chance explains.
func (w *window) overflows() bool {
	return w.lost >= lossRuns && float64(w.lost) > heavyLoss*float64(w.offered.count)
}

// stalled reports whether one gap is much of the window. A machine on the way has stood still then, which a busy link does not.
func (w *window) stalled() bool {
	return w.longest > longestPacket && 3*int64(w.longest) > w.delivered.time
}

// busyRate is the rate of a link that was never idle. Packets lost at random, which are up to a share, have used
// the link too, as the gaps between neighbours show.
func (w *window) busyRate(randomLoss float64) units.Rate {
	rate := w.delivered.rate()
	return min(max(rate, w.adjacent.rate()), rate.Times(1/(1-min(randomLoss, heavyLoss))))
}

// window goes back from the newest arrival, of which there must be one.
func (h *history) window() (w window) {
	after, afterIndex := h.at(h.newest), h.newest
	w.least = sample{after.delay(), after.bytes}
	unknown, overtook := false, 0
	for i := h.newest - 1; i >= h.oldest && !w.whole; i-- {
		packet, next := h.at(i), h.at(i+1)
		w.offered.add(next.bytes, next.sent-packet.sent)
		switch packet.fate {
		case unreported:
			unknown = true
		case overtaken:
			overtook += int(packet.bytes)
		case arrived:
			gap := after.arrival - packet.arrival
			if !unknown {
				w.delivered.add(after.bytes, gap)
				w.delivered.bytes += overtook
			}
			if afterIndex == i+1 {
				w.adjacent.add(after.bytes, gap)
				w.longest = max(w.longest, gap)
				if after.sent == packet.sent && after.bytes > smallPacket {
					w.together.add(after.bytes, gap)
				}
			}
			w.least = w.least.least(sample{packet.delay(), packet.bytes})
			w.stretch = h.at(h.newest).delay() - packet.delay()
			after, afterIndex, unknown, overtook = packet, i, false, 0
			w.whole = w.delivered.count >= windowPackets && w.delivered.time >= int64(windowSpan)/2 && h.at(h.newest).arrival-packet.arrival >= windowSpan
		case lost:
			w.lost++
		}
	}
	return w
}
