package congestion

import (
	"cmp"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

// A last mile spills when it loses packets next to ones that have waited for others' traffic. Once may be a line that has
// become thinner. If it happens again, others keep its queue full, though that may be too shallow or too steady to show in the delay.
const (
	// It takes spillPackets, each within spillSpan of the last, and one more for each spillExcuse of the line's usual loss.
	spillPackets = 2
	spillSpan    = 500 * time.Millisecond
	spillExcuse  = 0.015
	// Jitter alone can hold a whole report up for jitterReach times its mean. Losses must then be beyondChance times the usual ones.
	jitterReach  = 6
	beyondChance = 3
	// The usual loss starts at zero, and leaves out the reports that jitter has held up. A line that has shown no limit is allowed likelyLoss.
	likelyLoss = 0.01
	// leastWait is the shortest wait that is taken for others' traffic.
	leastWait = 6 * millisecond
	// Higher layers wait for spillHold after a spill, and after each stair that follows it. Another, between spillSpan and spillMemory later, shows a crowd.
	spillHold   = 1100 * time.Millisecond
	spillMemory = 2 * crowdMemory
	newFor      = 2 * time.Second
	// Behind more than mostAhead packets of ours, any wait is taken for our own. That bounds the work that a report can cause.
	mostAhead = 1024
)

type spill struct {
	next       int64 // the first packet that has not been looked at
	losses     int
	lossAt, at mono.Time
	basesUntil mono.Time
	newUntil   mono.Time
}

// heedSpill takes the least wait of a report.
func (e *Estimator) heedSpill(now mono.Time, least micros, lostAny bool) {
	s, h := &e.spill, &e.history
	first := max(s.next, h.oldest)
	s.newUntil = cmp.Or(s.newUntil, now.Add(newFor))
	if e.crowd.stairAt == now && now < s.basesUntil {
		s.basesUntil = now.Add(spillHold)
	}
	s.next = max(s.next, h.newest+1)
	if !lostAny || least < max(leastWait, 3*e.jitter.mean/2) {
		return
	}
	if now.Sub(s.lossAt) > spillSpan {
		s.losses = 0
	}
	if losses := e.spilled(first); losses > 0 {
		s.losses, s.lossAt = s.losses+losses, now
	}
	if s.losses < spillPackets+int(e.loss.usual/spillExcuse) {
		return
	}
	w := h.window()
	if least < jitterReach*e.jitter.mean && e.lostByChance(&w) {
		return
	}
	s.losses = 0
	if w.together.count >= fewPairs && w.delivered.rate() > w.together.rate().Times(apart*apart) {
		return // our own packets keep the line busy
	}
	s.next = h.next // those in flight left before it was known
	switch since := now.Sub(s.at); {
	case s.at == 0 || since > spillMemory:
		s.at = now
		// On a line that has shown no limit a keyframe may only have met it. A new line gets no benefit of that doubt.
		if e.capacity != 0 || now < s.newUntil && float64(w.lost) > heavyLoss/2*float64(w.offered.count) {
			s.basesUntil = now.Add(spillHold)
		}
	case since < spillSpan:
		s.basesUntil = now.Add(spillHold)
	default:
		s.at = now
		e.yield(now)
	}
}

// lostByChance reports whether the line's usual loss explains the losses of a window, or those that count towards a spill.
// The more packets it carries, the more of them it loses within spillSpan.
func (e *Estimator) lostByChance(w *window) bool {
	usual := e.loss.usual
	if e.capacity == 0 {
		usual = max(usual, likelyLoss)
	}
	excused := beyondChance * usual * float64(w.offered.count)
	return float64(w.lost) < excused || e.spill.losses < spillPackets+int(excused*float64(spillSpan/windowSpan.duration()))
}

// spilled counts the losses, from a packet on, that were followed by a long wait for others. A run counts spillPackets at most.
func (e *Estimator) spilled(first int64) (losses int) {
	h, rate := &e.history, cmp.Or(max(e.capacity, e.bursts.proved), e.needed())
	full := max(shallowQueue*2/3, min(e.holds, deepQueue)/2) + e.jitter.mean
	for i, run := first, 0; i <= h.newest; i++ {
		switch packet := h.at(i); {
		case packet.fate == lost && !packet.probe:
			run++
		case packet.fate == arrived && run > 0:
			if e.othersWait(i, i, rate) >= full {
				losses += min(run, spillPackets)
			}
			run = 0
		}
	}
	return losses
}

// tailSpills reports whether a train's tail was lost next to packets that waited for others, on a line of a rate.
func (e *Estimator) tailSpills(first, last int64, rate units.Rate) bool {
	h, spills := &e.history, 0
	for i := first; i <= last && spills < spillPackets; i++ {
		if h.at(i).fate == arrived && h.at(i-1).fate == lost && e.othersWait(i, first, rate) >= leastWait+2*e.jitter.mean {
			spills++
		}
	}
	return spills == spillPackets
}

// othersWait is how much longer a packet has waited than ours explain, on a line of a rate.
// Those from queuedFrom on count even if they were lost, since a policer may be behind the queue.
func (e *Estimator) othersWait(index, queuedFrom int64, rate units.Rate) micros {
	h, own := &e.history, micros(0)
	last := h.at(index)
	for i, bytes := index, 0; i >= h.oldest && last.sent-h.at(i).sent < windowSpan; i-- {
		if index-i > mostAhead {
			return 0
		}
		if packet := h.at(i); packet.fate != lost || i >= queuedFrom {
			bytes += int(packet.bytes)
			own = max(own, microsOf(rate.Time(bytes))-(last.sent-packet.sent))
		}
	}
	return last.delay() - e.baseline.delay - own
}
