package capture

import (
	"time"

	"trunkline/internal/sys/mono"
)

const (
	// leastLeap is the least rise in a stream's lateness that may be a stall of its sender's clock.
	leastLeap = 100 * time.Millisecond
	// leapSpan is how long such a rise is watched. It is steady if the quickest samples of the two halves are within steadyWithin.
	leapSpan     = time.Second
	steadyWithin = 25 * time.Millisecond
	// usualCreep is how much later than the last a sample may be, and still be usual.
	usualCreep = 2 * time.Millisecond

	unseen = time.Duration(1 << 62)
)

// leap tells why a stream has suddenly become late. After a line's stall it catches up, and behind a queue it falls
// further back. If it does neither, its sender's timestamps have stood still.
type leap struct {
	usual, last time.Duration // latenesses
	at          mono.Time     // when the watch began, or zero
	least       [2]time.Duration
	again       bool // it has leapt during the watch
}

func (l *leap) note(arrived mono.Time, late time.Duration) {
	switch {
	case late-l.usual <= leastLeap:
		l.usual, l.at = max(min(late, l.usual+usualCreep), 0), 0
	case l.at == 0:
		l.at, l.least, l.again = arrived, [2]time.Duration{late, unseen}, false
	default:
		half := &l.least[min(max(arrived.Sub(l.at)/(leapSpan/2), 0), 1)]
		*half, l.again = min(*half, late), l.again || late-l.last > leastLeap
	}
	l.last = late
}

// end closes a watch that has lasted leapSpan, and returns for how long the timestamps have stood.
// If that is not clear yet, the next sample begins another.
func (l *leap) end(now mono.Time) (stood time.Duration) {
	if l.at == 0 || now.Sub(l.at) < leapSpan {
		return 0
	}
	l.at = 0
	switch rise := l.least[1] - l.least[0]; {
	case rise.Abs() <= steadyWithin:
		return min(l.least[0], l.least[1]) - l.usual
	case rise > 0 && l.least[1] < unseen/2 && !l.again:
		l.usual = l.last
	}
	return 0
}

// shift follows a step of the clock.
func (l *leap) shift(step time.Duration) {
	l.usual, l.last = max(l.usual-step, 0), l.last-step
	l.least[0], l.least[1] = l.least[0]-step, l.least[1]-step
}
