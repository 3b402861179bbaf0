package congestion

import "trunkline/internal/base/units"

// A train has a head, which leaves at once, and may have a tail, which follows at twice the rate in question.
// A link that is slower shows its capacity in one of two ways. With a queue, it spreads the train out.
// With no room left, in a queue or in a policer's bucket, it drops a steady share of the tail.
const (
	// A link with no room leaves tailHoles or more in a tail, and a run of random loss leaves one.
	tailHoles = 4
	// nearlyAll is a loss that leaves too few arrivals to part it into many runs.
	nearlyAll = 0.7
)

// outcome is what a link did to a train.
type outcome uint8

const (
	passed     outcome = iota // it got through, so the link may be much faster
	unheard                   // the report of much of it was lost
	thinned                   // much was lost, but not steadily enough to tell from random loss
	starved                   // too little got through to give a rate
	spread                    // a queue spread it out
	overflowed                // a steady share of its tail was dropped
)

// train is the reading of one.
type train struct {
	outcome outcome
	// If it was spread or overflowed, the capacity lies between these. Otherwise least is a bound
	// only for a link that is no policer, and most is the rate at which a tail that lost much got through.
	least, most units.Rate
	proved      units.Rate // by its head, which no jitter can raise
	waited      micros     // the longest that the link is shown to allow
	cut         bool       // the end of its head was dropped
	loss        float64
	took        int    // bytes of the head that crossed
	span        micros // from the first of those to the last
	last        int64
}

// readTrain reads the packets from first to last. Those up to end are its head.
func (e *estimator) readTrain(first, end, last int64) train {
	h := &e.history
	head, cut := e.timeArrivals(first, end), h.delivery(end-(end-first)/4, end).loss >= nearlyAll
	t := train{least: head.proved, proved: head.proved, cut: cut, took: head.bytes, span: head.span, last: last, loss: h.delivery(first, last).loss}
	if !cut {
		e.noteRandomLoss(first, end)
	}
	e.mostTaken = max(e.mostTaken, t.took)
	// Behind cross traffic a head waits from its start. A shallow queue cuts it off, but spaces what it takes evenly.
	if head.stretched || head.steps >= leastSteps && (e.download.sure || cut && end == last && head.even) {
		t.takeSpacing(&head)
	}
	switch {
	case end < last:
		e.readTail(&t, first, end, last)
	case t.outcome == spread:
	case h.delivery(first, last).unheard:
		t.outcome = unheard
	case cut:
		t.outcome = starved
	}
	return t
}

func (t *train) takeSpacing(a *arrivals) {
	t.outcome, t.least, t.waited = spread, max(t.least, a.least), max(t.waited, a.stretch)
	t.most = max(t.least, a.most)
}

func (e *estimator) readTail(t *train, first, end, last int64) {
	h, jitter := &e.history, e.jitter.mean
	whole, tail := e.timeArrivals(first, last), h.delivery(end, last)
	t.least = max(t.least, whole.proved)
	if whole.stretched {
		if tail.loss < e.tooLossy() { // what was lost at random has used the link too
			whole.most = whole.most.Times(1 / (1 - tail.loss))
		}
		t.takeSpacing(&whole)
	}
	t.most = max(t.most, t.least)
	// Unless the head was cut or the tail has waited, its first losses may be random ones, with room left after them.
	steady, holes := tail, tailHoles
	if !t.cut && tail.least-e.baseline.delay < shallowQueue*2/3+2*jitter {
		steady, holes = h.delivery((end+last)/2, last), 2*tailHoles
	}
	dropped := h.delivery(steady.firstLoss, steady.lastLoss)
	full := steady.holes >= holes && steady.loss >= e.tooLossy() && dropped.holes > 2 && 3*(h.at(last).sent-h.at(steady.lastLoss).sent) < steady.span
	switch {
	case t.outcome == spread && (tail.unheard || !full || dropped.rate >= t.least/2): // or else a policer is behind the queue
	case tail.unheard, full && e.spacing.lineRate() != 0 && h.stopped(steady.firstLoss, steady.lastLoss): // a queue has run empty meanwhile
		t.outcome = unheard
	case full:
		rate := h.fullRate(steady.firstLoss, steady.lastLoss).Times(1 / (1 - e.loss.usual))
		unsure := rate.Times(0.5 / float64(steady.lastLoss-steady.firstLoss))
		// No queue is shown if tokens let the head through, or if a pause and not a full queue delayed the tail.
		t.waited = max(0, dropped.least-e.baseline.delay)
		if t.least > 2*rate || dropped.most-dropped.least > dropped.span/4+2*jitter {
			t.waited, t.least = 0, 0
		}
		t.outcome, t.least, t.most = overflowed, min(max(t.least, rate-unsure), rate+unsure), rate+unsure
	case tail.loss >= nearlyAll:
		t.outcome, t.most = starved, tail.rate
	case tail.loss >= e.tooLossy():
		t.outcome, t.most = thinned, tail.rate
	}
}
