package congestion

import (
	"cmp"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

// A sign of a limit sheds no layer. It starts a search: the link is paced as if the sign were right, and trains follow
// each other until one gives the capacity or clears the link. So a false alarm costs a round trip or two of delay.
const (
	// A search sends searchTrains at most, and ends after searchLimit if they cannot be sent or are not reported.
	searchTrains = 4
	searchLimit  = 2 * time.Second
	// Slow packets start one every searchGap at most. Each false alarm doubles that, up to maxSearchGap.
	searchGap    = 500 * time.Millisecond
	maxSearchGap = time.Minute
)

// cause is what has raised a doubt. Each takes the place of those before it.
type cause uint8

const (
	noDoubt cause = iota
	slowPackets
	manyLosses
	maybePoliced // nothing yet, but a policer would show nothing
	unmeasured
)

type search struct {
	cause    cause
	guess    units.Rate // that the next train is shaped for
	head     int        // its least bytes
	pace     units.Rate
	trains   int
	failures int // of them, those that did not get through

	at  mono.Time
	gap time.Duration
}

// InDoubt reports whether a sign of a limit has yet to be settled.
func (e *estimator) InDoubt() bool { return e.search.cause != noDoubt }

func (e *estimator) mayDoubt(now mono.Time) bool {
	return e.search.cause == noDoubt && now.Sub(e.search.at) >= max(searchGap, e.search.gap)
}

// doubt starts a search.
func (e *estimator) doubt(now mono.Time, s search) {
	s.at, s.gap = now, e.search.gap
	e.search, e.prober = s, prober{dueAt: now}
}

// shape gives the bytes of the next train's head, and the speed of its tail. A link that is not measured yet may be
// very thin, so it gets a tail only when a head has failed.
func (s *search) shape() (head int, speed units.Rate) {
	if s.cause == unmeasured && s.failures == 0 {
		return s.guess.Bytes(trainTime), 0
	}
	return cmp.Or(s.head, s.guess.Bytes(trainTime)), 2 * s.guess
}

// settle takes a train of a search.
func (e *estimator) settle(now mono.Time, t *train) {
	s := &e.search
	switch t.outcome {
	case unheard: // it counts only if the little that was reported bears a sign of slowness out
		if s.cause != slowPackets || t.took == 0 || t.least > 2*s.guess {
			e.prober.dueAt = now
			return
		}
		s.failures++
	case spread, overflowed:
		e.adopt(now, t)
		return
	case thinned, starved:
		s.retry(t, e.prober.gap != 0)
	case passed:
		if e.clears(t) {
			e.acquit(now, t)
			return
		}
		s.guess = max(2*s.guess, min(t.least, 4*s.guess))
		if !t.cut {
			s.head = 0
			if s.cause == manyLosses { // the link is faster than the sign said, and the next trains may take a second
				s.pace = max(s.pace, min(t.least, s.guess).Times(shallowShare/2))
			}
		}
	}
	s.trains++
	if s.trains < searchTrains {
		e.prober.dueAt = now
	} else {
		e.endSearch(now)
	}
}

// retry shapes the next train after one that lost too much or too little to give a rate.
func (s *search) retry(t *train, hadTail bool) {
	switch s.failures, s.head = s.failures+1, t.took*3/2; {
	case !hadTail:
		s.guess = max(min(t.least, s.guess), s.guess/16)
	case t.outcome == starved:
		s.guess = max(min(t.most.Times(1.25), s.guess), s.guess/4, minCapacity)
		s.pace = min(s.pace, s.guess)
	case t.cut:
		s.guess = max(s.guess, t.most).Times(1.25)
	}
	if !t.cut {
		s.head *= 2
	}
}

// clears reports whether a train that has got through shows a doubt to be false.
func (e *estimator) clears(t *train) bool {
	switch e.search.cause {
	case slowPackets:
		return t.least >= e.needed().Times(apart)
	case unmeasured:
		return t.least >= lowBandwidthRate
	case maybePoliced:
		return !t.cut || e.search.guess >= mostPoliced/2
	case manyLosses: // its tail must have been well above the load, and above the pace of keyframes if its head had no room
		if t.cut && t.took >= 2*leastBucket && e.capacity == 0 && !e.vital { // a whole office may be behind that policer
			return e.search.guess > lowBandwidthRate
		}
		return 3*e.search.guess >= 2*min(e.demand.Used, e.usable()) && (!t.cut || e.search.guess > cmp.Or(e.capacity, max(e.needed(), lowBandwidthRate/2)))
	}
	return true
}

// expireSearch ends one whose trains cannot be sent or are not reported. A survey's time runs from the first report.
func (e *estimator) expireSearch(now mono.Time) {
	if s := &e.search; s.cause != noDoubt {
		s.at = cmp.Or(s.at, now)
		if now.Sub(s.at) > searchLimit {
			e.endSearch(now)
		}
	}
}

// endSearch ends one that no train has settled. Only a train that gets through clears a link.
func (e *estimator) endSearch(now mono.Time) {
	if s := &e.search; s.failures >= searchTrains-1 && s.cause != maybePoliced {
		e.setCapacity(now, min(s.guess, s.pace, e.usable()))
		e.prober = prober{dueAt: now.Add(leastProbeGap)}
	} else {
		e.acquit(now, &train{})
	}
}

// acquit ends a doubt, and makes its cause count for less.
func (e *estimator) acquit(now mono.Time, t *train) {
	s := &e.search
	cause := s.cause
	s.cause, e.prober.dueAt = noDoubt, 0
	switch e.delay.restart(); cause {
	case manyLosses:
		e.loss.acquit(now, &e.history)
		fallthrough
	case slowPackets:
		s.gap = min(2*max(s.gap, searchGap), maxSearchGap)
	case maybePoliced, unmeasured: // a policer may have let that through on its tokens
		e.proved = max(e.proved, t.least)
	}
	if e.capacity != 0 && e.demand.Next != 0 && t.least > e.capacity.Times(1/apart) { // it may have room for more
		e.prober.dueAt = now
	}
}

// adopt takes the capacity that a search has found.
func (e *estimator) adopt(now mono.Time, t *train) {
	before := e.capacity
	if t.outcome == spread && before == 0 && !e.vital && t.least > e.needed() {
		e.acquit(now, t)
		return
	}
	switch middle := (t.least + t.most) / 2; {
	case before != 0 && t.most > before.Times(shallowShare): // the estimate was about right, so the sign was false
		e.acquit(now, t)
		gap := e.search.gap
		e.setCapacity(now, max(t.least, min(before, middle)))
		e.search.gap = gap
	case before != 0 && t.most > before/2: // a lower bound each time would wear the estimate down
		e.setCapacity(now, middle)
		e.prober.dueAt = now.Add(leastProbeGap)
	default:
		e.setCapacity(now, t.least)
		e.prober.dueAt = now.Add(leastProbeGap)
	}
	e.learnQueue(now, t)
}
