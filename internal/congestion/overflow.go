package congestion

import (
	"cmp"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

// An access link overflows when it drops packets that ours alone would have left room for. That may be a line that has become thinner,
// or a very shallow queue. So it is put on probation: it carries base layers only, and any further sign shows cross traffic.
const (
	probation = 3 * time.Second
	// It takes overflowPackets, each within overflowSpan of the last, and one more for each overflowExcuse of the line's usual loss.
	overflowPackets = 2
	overflowSpan    = 500 * time.Millisecond
	overflowExcuse  = 0.015
	// Jitter alone can hold a whole report up for jitterReach times its mean. Losses must then be beyondChance times the usual ones.
	jitterReach  = 6
	beyondChance = 3
	// The usual loss starts at zero, and leaves out the reports that jitter has held up. A line that has shown no limit is allowed likelyLoss.
	likelyLoss = 0.01
	// Another overflow, between overflowSpan and overflowMemory later, shows cross traffic too.
	overflowMemory = 2 * crossTrafficMemory
	// For newFor a line may never have been seen empty, which hides a wait. It overflows if it cuts a burst off short of leastQueue.
	newFor     = 2 * time.Second
	leastQueue = 25 * millisecond
)

type overflow struct {
	next       int64 // the first packet that has not been looked at
	losses     int
	lossAt, at mono.Time
	newUntil   mono.Time
}

// onOverflow takes the least wait of a report.
func (e *Estimator) onOverflow(now mono.Time, least micros, lostAny bool) {
	s, h := &e.overflow, &e.history
	first := max(s.next, h.oldest)
	s.next, s.newUntil = max(s.next, h.newest+1), cmp.Or(s.newUntil, now.Add(newFor))
	if !e.had[onProbation] && now < s.newUntil && !e.bursts.fast && e.Policer() == 0 && e.cutShort() {
		e.suspect(now, probation)
	}
	if lostAny && e.overflows(now, first, least) {
		s.next = h.next // those in flight left before it was known
		pairs, since := h.pairsFrom(first), now.Sub(s.at)
		again := s.at != 0 && since <= overflowMemory
		if e.state != ruledOut && (pairs.count >= fewPairs/2 && e.overflowLosses(first, pairs.rate()) > 0 || again && since >= overflowSpan) {
			e.yield(now) // it has not become thinner
		}
		if e.capacity != 0 || again { // on a line that has shown no limit, a keyframe may only have met it
			e.suspect(now, probation)
		}
		if since >= overflowSpan {
			s.at = now
		}
	}
	if e.state == onProbation && e.othersQueued() {
		e.yield(now)
	}
}

// overflows counts the losses from a packet on, and reports whether enough have come next to packets that waited for others.
func (e *Estimator) overflows(now mono.Time, first int64, least micros) bool {
	s := &e.overflow
	if least < max(leastWait, 3*e.delayNoise()/2) {
		return false
	}
	if now.Sub(s.lossAt) > overflowSpan {
		s.losses = 0
	}
	if losses := e.overflowLosses(first, cmp.Or(max(e.capacity, e.bursts.proved), e.needed())); losses > 0 {
		s.losses, s.lossAt = s.losses+losses, now
	}
	if s.losses < overflowPackets+int(e.loss.usual/overflowExcuse) {
		return false
	}
	w := e.history.window()
	if least < jitterReach*e.delayNoise() && e.lostByChance(&w) {
		return false
	}
	s.losses = 0
	return w.together.count < fewPairs || w.delivered.rate() <= w.together.rate().Times(apart*apart) // or else our own packets keep the line busy
}

// lostByChance reports whether the line's usual loss explains the losses of a window, or those that count towards an overflow.
// The more packets it carries, the more of them it loses within overflowSpan.
func (e *Estimator) lostByChance(w *window) bool {
	usual := e.loss.usual
	if e.capacity == 0 {
		usual = max(usual, likelyLoss)
	}
	excused := beyondChance * usual * float64(w.offered.count)
	return float64(w.lost) < excused || e.overflow.losses < overflowPackets+int(excused*float64(overflowSpan/windowSpan.duration()))
}

// overflowLosses counts the losses, from a packet on, that were followed by a long wait for others on a line of a rate.
// A run counts overflowPackets at most.
func (e *Estimator) overflowLosses(first int64, rate units.Rate) (losses int) {
	h := &e.history
	full := max(shallowQueue*2/3, min(e.holds, deepQueue)/2) + e.delayNoise() + e.skew
	for i, run := first, 0; i <= h.newest; i++ {
		switch packet := h.at(i); {
		case packet.fate == lost && !packet.probe:
			run++
		case packet.fate == arrived && run > 0:
			if packet.delay()-e.baseline.delay-h.ownWait(i, rate, false) >= full {
				losses += min(run, overflowPackets)
			}
			run = 0
		}
	}
	return losses
}

// cutShort reports whether a burst has lately lost its end while ours filled less than leastQueue.
func (m *meter) cutShort() bool {
	h, rate := &m.history, m.spacing.lineRate()
	for i, run := h.oldest+1, int64(0); i <= h.newest && rate != 0; i++ {
		switch packet, before := h.at(i), h.at(i-1); {
		case packet.fate == lost && packet.sent == before.sent && (run > 0 || before.came()):
			run++
		case h.at(h.newest).sent-packet.sent > historyBehind-windowSpan: // what was ahead of it may be forgotten
			run = 0
		case run >= cutPackets && packet.sent != before.sent && h.ownWait(i-run-1, rate, false) < leastQueue:
			return true
		default:
			run = 0
		}
	}
	return false
}
