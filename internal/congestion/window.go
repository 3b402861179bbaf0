package congestion

import (
	"math"

	"trunkline/internal/base/units"
)

const (
	// windowSpan is the stretch of arrivals that is judged. It is three times the longest pause of a
	// busy machine, so a window always holds packets that no pause has delayed.
	windowSpan = 250 * millisecond
	// windowPackets is how many arrivals a window needs; on a very thin link it is longer.
	windowPackets = 6
	// togetherSlack is how far apart two packets of one burst may be sent.
	togetherSlack = 100
	deepPlace     = 4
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

// situation is what was known of a link before a window.
type situation struct {
	emptyDelay micros
	pacing     units.Rate
	usualLoss  float64 // the share that is lost at random
	wary       bool
}

func (s *situation) paced() bool { return s.pacing < units.Unlimited }

// window sums up the arrivals from one packet, not counted, to the newest.
type window struct {
	situation
	offered    tally  // all packets, over the time of sending
	delivered  tally  // those that arrived, over the time of arriving
	adjacent   tally  // those that arrived right after the packet before, over the gaps to it
	train      tally  // those sent with no idle time since the arrival before, over the gaps to it
	together   tally  // of train, those sent at the same instant
	trainSent  tally  // the same, over the gaps in sending
	deep       tally  // of train, those with deepPlace or more before them, whose gaps jitter hardly widens
	deepSteps  int    // of them, those whose gap is leastStep or more
	longest    micros // of train's gaps
	stall      micros // the longest of adjacent's gaps
	bunched    int    // of train, those that came in under half of the time that its rate gives them
	lost       int    // probes apart
	unreported int
	queue      micros // the least that any packet waited
	// By how much adjacent's gaps differ in all from those of an idle link, which are the gaps in
	// sending, and from those of a busy one, which are each packet's own time.
	offIdle, offBusy int64
}

func (w *window) lossShare() float64 { return float64(w.lost) / float64(w.offered.count-w.unreported) }

// windowStart finds the first packet of the newest window, if enough have arrived since from.
func (h *history) windowStart(from int64) (start int64, ok bool) {
	if start, ok = h.stretchStart(from, windowSpan, windowPackets); ok {
		return start, true
	}
	// Where most reports are lost, half a window spread over all that is remembered has to do.
	start, ok = h.stretchStart(from, windowSpan/2, windowPackets)
	return start, ok && h.at(h.newest).arrival-h.at(start).arrival >= windowSpan
}

// stretchStart goes back from the newest arrival by at least so much time and so many arrivals.
// Gaps whose reports were lost do not count.
func (h *history) stretchStart(from int64, span micros, packets int) (start int64, ok bool) {
	after, count, known, unknown := h.at(h.newest).arrival, 0, micros(0), false
	for start = h.newest - 1; start >= max(from, h.oldest); start-- {
		switch packet := h.at(start); {
		case packet.fate == unreported && packet.bytes > 0:
			unknown = true
		case packet.fate == arrived:
			if !unknown {
				count, known = count+1, known+(after-packet.arrival)
			}
			if count >= packets && known >= span {
				return start, true
			}
			after, unknown = packet.arrival, false
		}
	}
	return 0, false
}

// measure sums up a window. The sender is taken to have been busy while it kept to pacing.
func (h *history) measure(start int64, known situation) window {
	w := window{queue: math.MaxInt32, situation: known}
	perByte := 8e6 * 1.1 / float64(known.pacing)
	together := func(before, packet *record) bool {
		return packet.sent-before.sent <= togetherSlack+micros(perByte*float64(before.bytes))
	}
	place := 0                                  // of an arrival in its burst
	before, unknown, untimed := start, false, 0 // the last arrival, and what lies between it and packet i
	for i := start + 1; i <= h.newest; i++ {
		previous, packet := h.at(i-1), h.at(i)
		w.offered.add(packet.bytes, packet.sent-previous.sent)
		switch packet.fate {
		case unreported:
			w.unreported++
			unknown = unknown || packet.bytes > 0
		case overtaken:
			untimed += int(packet.bytes)
		case lost:
			if !packet.probe {
				w.lost++
			}
		case arrived:
			gap := packet.arrival - h.at(before).arrival
			w.queue = min(w.queue, packet.delay()-known.emptyDelay)
			if !unknown {
				w.delivered.add(packet.bytes, gap)
				w.delivered.bytes += untimed
			}
			if before == i-1 {
				w.adjacent.add(packet.bytes, gap)
				w.stall = max(w.stall, gap)
			}
			if place++; !together(previous, packet) {
				place = 0
			}
			if before == i-1 && place >= deepPlace {
				if w.deep.add(packet.bytes, gap); gap >= leastStep {
					w.deepSteps++
				}
			}
			if before == i-1 && place > 0 {
				w.train.add(packet.bytes, gap)
				if packet.sent-previous.sent <= togetherSlack {
					w.together.add(packet.bytes, gap)
				}
				w.trainSent.add(packet.bytes, packet.sent-previous.sent)
				w.longest = max(w.longest, gap)
			}
			before, unknown, untimed = i, false, 0
		}
	}
	for i := start + 1; i <= h.newest; i++ {
		before, packet := h.at(i-1), h.at(i)
		if before.fate != arrived || packet.fate != arrived {
			continue
		}
		gap := int64(packet.arrival - before.arrival)
		if together(before, packet) && 2*gap*int64(w.train.bytes) <= int64(packet.bytes)*w.train.time {
			w.bunched++
		}
		w.offIdle += distance(gap, int64(packet.sent-before.sent))
		w.offBusy += distance(gap, int64(packet.bytes)*w.adjacent.time/int64(max(1, w.adjacent.bytes)))
	}
	return w
}

func distance(a, b int64) int64 { return max(a-b, b-a) }
