package congestion

import (
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

// A sign of a limit that is too weak to shed a layer for only raises a doubt, and a train with a head and a tail
// settles it. Until that is back the link is paced as if the sign were right, which costs a round trip or two of delay.
const (
	// After a sign in the delays, the link is paced at no less than cautionRoom times what it has delivered.
	cautionRoom = 1.1
	// checkGap keeps a link whose delays are wild from being checked all the time. After each false
	// alarm that traffic has raised, the next must wait twice as long, up to maxCheckGap.
	checkGap    = time.Second
	maxCheckGap = time.Minute
	// A train that is unclear is sent again checkRepeats times, with a longer head.
	checkRepeats = 2
	// checkLimit ends a check whose trains could not be sent, or were not reported.
	checkLimit = 2 * time.Second
	// usualBucket is the depth, in bytes, up to which a policer is looked for before it has dropped anything.
	usualBucket = 192 << 10
	maxTailRate = 1000 * units.Mbps
)

// cause is what has raised a doubt.
type cause uint8

const (
	noDoubt    cause = iota
	slowTiming       // packets arrive more slowly than the estimate explains
	manyLosses
	suspicion // nothing yet, but a policer would show nothing
)

type check struct {
	cause    cause
	guess    units.Rate
	took     micros // a large packet, if one gave the guess
	caution  units.Rate
	repeats  int
	proved   units.Rate // by the first train that overflowed
	policed  bool       // that train met no queue
	failures int        // trains that did not get through
	cutHeads int        // in a row
	before   bucket     // what the link was known as

	at  mono.Time
	gap time.Duration
}

// Checking reports whether the link is being measured, so that SuspectBucket has to wait.
func (e *Estimator) Checking() bool {
	return e.updated == 0 || e.survey.holding || e.check.cause != noDoubt
}

// doubt checks a link whose delays suggest a rate, unless it was checked lately.
func (e *Estimator) doubt(now mono.Time, guess units.Rate, took micros) {
	gap := checkGap
	if took == 0 {
		gap = max(gap, e.check.gap)
	}
	if e.Checking() || now.Sub(e.check.at) < gap {
		return
	}
	guess = max(guess, minCapacity)
	e.startCheck(now, check{cause: slowTiming, guess: guess, took: took, caution: max(guess, e.history.deliveredRate().Times(cautionRoom))})
	e.bucket = openBucket(now, guess, guess.Bytes(trainTime))
}

// doubtOverflow checks a link that seems to drop all beyond a rate. It takes the place of any other doubt.
func (e *Estimator) doubtOverflow(now mono.Time, rate units.Rate) {
	if e.survey.holding || e.demand.Full == 0 { // a link that stands by would measure what another leaves over
		return
	}
	rate = min(max(rate, minCapacity), e.settledRate())
	depth := rate.Bytes(trainTime / 2)
	if e.capacity == 0 { // it has room to spare for a longer head
		depth = rate.Bytes(windowSpan.duration() / 2)
	}
	e.startCheck(now, check{cause: manyLosses, guess: rate.Times(shallowPace), caution: rate.Times(shallowPace)})
	// A bucket that is smaller than a frame passes less of bursts than its rate.
	e.bucket.fill(&e.history, e.losses.last, min(max(rate, e.demand.Used.Times(0.75)), 2*rate), depth)
}

// SuspectBucket looks for a policer of about a rate, on a link that has shown no limit. A load within the
// policer's rate shows nothing until a keyframe overflows it.
func (e *Estimator) SuspectBucket(now mono.Time, rate units.Rate) {
	if e.capacity == 0 && !e.Checking() {
		e.searchBucket(now, rate, max(rate, e.history.deliveredRate(), minCapacity).Times(shallowPace))
	}
}

func (e *Estimator) searchBucket(now mono.Time, rate, caution units.Rate) {
	e.startCheck(now, check{cause: suspicion, guess: caution, caution: caution})
	e.bucket = openBucket(now, min(max(rate, minCapacity), maxTailRate), usualBucket)
}

// startCheck orders a train, which the bucket that its caller then sets will shape.
func (e *Estimator) startCheck(now mono.Time, c check) {
	e.endCheck()
	c.at, c.gap, c.before = now, e.check.gap, e.bucket
	e.check, e.prober = c, prober{soonAt: now}
}

func (e *Estimator) expireCheck(now mono.Time) {
	if e.check.cause != noDoubt && now.Sub(e.check.at) > checkLimit {
		e.endCheck()
		e.prober.restart(now)
	}
}

func (e *Estimator) endCheck() {
	if e.check.cause != noDoubt {
		e.bucket = e.check.before
	}
	e.check = check{at: e.check.at, gap: e.check.gap}
}
