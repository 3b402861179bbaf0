package congestion

import (
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

// A sign of a thin link that is too faint to shed a layer for is checked by a train. Until that is
// back the link is paced as if the sign were right, which costs a round trip or two of delay.
const (
	// checkTime is how long the train takes if the link is as thin as it seems. It fits a usual queue.
	checkTime = 45 * time.Millisecond
	// The link is paced at no less than cautionRoom times what it has delivered.
	cautionRoom = 1.1
	// A train that has waited surelySlow has met more than jitter.
	surelySlow = 40 * millisecond
	// checkGap keeps a link whose delays are wild from being checked all the time. After each false
	// alarm that traffic has raised, the next must wait twice as long, up to maxCheckGap.
	checkGap    = time.Second
	maxCheckGap = time.Minute
	// A train that shows nothing is sent again checkRepeats times, and then the sign is believed.
	checkRepeats = 2
	// checkLimit ends a check whose train could not be sent.
	checkLimit = 2 * time.Second
)

type check struct {
	guess   units.Rate // zero when no train is awaited
	took    micros     // a large packet, if one gave the guess
	caution units.Rate
	repeats int // of the train
	at      mono.Time
	gap     time.Duration

	// If losses raised the doubt:
	overflow   bool
	unprompted bool       // no loss, but a suspicion
	proved     units.Rate // by the first train that overflowed
	cutHeads   int        // in a row
	policed    bool       // that train met no queue
	before     bucket
}

// doubt orders a train, unless one was ordered lately.
func (e *Estimator) doubt(now mono.Time, guess units.Rate, took micros) {
	c, gap := &e.check, checkGap
	if took == 0 {
		gap = max(gap, c.gap)
	}
	if e.survey.holding || c.guess != 0 || now.Sub(c.at) < gap {
		return
	}
	if e.bucket.known() {
		e.doubtOverflow(now, max(guess, e.history.deliveredRate().Times(cautionRoom)))
		return
	}
	c.guess, c.took, c.at, c.repeats = max(guess, minCapacity), took, now, 0
	c.caution = e.cautionRate()
	e.survey.next = min(max(c.guess.Bytes(checkTime)/maxProbeBytes, trainPackets), maxTrainPackets)
}

func (e *Estimator) cautionRate() units.Rate {
	return max(e.check.guess, e.history.deliveredRate().Times(cautionRoom))
}

func (e *Estimator) expireCheck(now mono.Time) {
	if c := &e.check; c.guess != 0 && now.Sub(c.at) > checkLimit {
		e.endCheck()
		e.prober.restart(now)
	}
}

func (e *Estimator) endCheck() {
	if e.check.overflow {
		e.bucket = e.check.before
	}
	e.check, e.survey.next = check{at: e.check.at, gap: e.check.gap}, 0
}

// bytes is the size of each packet in the train.
func (c *check) bytes() int {
	return min(max(c.guess.Bytes(checkTime)/trainPackets, minProbeBytes), maxProbeBytes)
}

// checkedRate is the rate that a check's train shows, and whether it met a bottleneck.
func (e *Estimator) checkedRate(train trainResult) (rate units.Rate, slow bool) {
	c, w, rate := &e.check, e.trainWindow(), train.proved
	// Jitter delays a train no more than it did one packet, and a pause leaves it in a bunch.
	slow = train.spaced || c.took != 0 && train.waited >= min(2*c.took+emptyQueue, surelySlow) && w.train.count >= fewPairs-1 && w.trainRate() < 3*c.guess
	switch {
	case train.spaced: // under jitter, the gaps without their longest give too much
		rate = max(rate, min(w.trainRate(), train.slope).Times(shallowMargin))
	case slow && w.evenlySpaced(fewPairs):
		rate = max(rate, w.trainRate().Times(shallowMargin))
	case rate == 0 && !train.unheard && train.cutOff:
		rate, slow = c.guess, true
	}
	if rate != 0 { // a train that has joined a full queue proves little
		rate = max(rate, e.history.deliveredRate())
	}
	return rate, slow
}

// readCheck lowers the estimate if a train has borne the guess out.
func (e *Estimator) readCheck(now mono.Time, train trainResult) {
	c, guess := &e.check, e.check.guess
	rate, slow := e.checkedRate(train)
	// Only a train that has got through clears the link. One that shows nothing has often met a full queue, this way or back.
	unclear := !train.spaced && (train.unheard || train.cutOff && (!train.dropped || train.proved == 0)) && train.proved < 2*guess
	if unclear && c.repeats < checkRepeats {
		c.repeats, e.survey.next = c.repeats+1, e.prober.packets
		c.caution = min(c.caution, e.cautionRate())
		return
	}
	c.guess, c.caution = 0, 0
	switch {
	case rate != 0 && (slow || (train.dropped || unclear) && rate < 2*guess) && rate < e.settledRate().Times(badNews):
		e.lower(now, rate)
		if train.dropped && train.waited < shallowQueue {
			e.takeForBucket(e.history.newest)
		}
	case e.capacity != 0 && train.proved > e.capacity.Times(goodNews):
		e.prober.soonAt = now
	case rate < guess/2 || train.unheard: // it showed nothing either way
		c.at = now.Add(-checkGap / 2)
	case c.took == 0:
		c.gap = min(2*max(c.gap, checkGap), maxCheckGap)
	case e.capacity == 0:
		e.sounding.jitter = float64(min(c.took, mostJitter))
	}
}
