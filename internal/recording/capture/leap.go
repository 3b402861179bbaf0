package capture

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/sys/mono"
)

const (
	// A rise in a stream's lateness of over leastStall is watched for leapSpan, if it leaves the stream over leastLeap late.
	leastStall = 40 * time.Millisecond
	leastLeap  = 100 * time.Millisecond
	leapSpan   = time.Second
	// Lateness is steady if it lasts leastStair, and the quickest samples of the two halves are within steadyWithin.
	leastStair   = 200 * time.Millisecond
	steadyWithin = 25 * time.Millisecond
	// usualSpan is how long a stream takes to bring a sample that no jitter has held up.
	usualSpan = 100 * time.Millisecond
)

// leap tells why a stream has suddenly become late. After a line's stall it catches up, and behind a queue it falls
// back bit by bit. If its lateness rises in stairs, its sender's timestamps have stood still.
type leap struct {
	usual           time.Duration // the least lateness of before, or zero
	before, watched arrivals
}

type arrival struct {
	timestamp uint32
	at        mono.Time
	late      time.Duration
}

type arrivals []arrival

// pause is for how long the timestamps stood still just before one.
type pause struct {
	before uint32
	stood  time.Duration
}

func (l *leap) note(a arrival) {
	if a.late > max(l.usual+leastStall, leastLeap) {
		l.watched = append(l.watched, a)
	} else {
		l.accept(append(l.watched, a))
	}
}

// accept takes some samples for usual.
func (l *leap) accept(samples arrivals) {
	l.before, l.watched = append(l.before, samples...).last(), nil
	l.usual = max(l.before.least(), 0)
}

// end closes a watch that has lasted leapSpan, and returns the stalls that it has shown. It goes on with a stair that has only begun.
// If nothing is clear yet, the next sample begins another.
func (l *leap) end(now mono.Time) (pauses []pause) {
	watched := l.watched
	if watched == nil || now.Sub(watched[0].at) < leapSpan {
		return nil
	}
	l.watched = nil
	stairs := watched.stairs()
	var begun arrivals
	if last := stairs[len(stairs)-1]; len(stairs) > 1 && now.Sub(last[0].at) < leapSpan/2 {
		begun, stairs = last, stairs[:len(stairs)-1]
	} else if len(stairs) > 1 && last.span() < usualSpan { // they were slow, before another stall
		stairs = stairs[:len(stairs)-1]
	}
	if slices.ContainsFunc(stairs, func(stair arrivals) bool { return !stair.steady() }) {
		if watched.queued() {
			l.accept(watched)
		}
		return nil
	}
	if l.usual <= leastLeap { // it is of stalls that were too short to watch
		l.usual = 0
	}
	level := l.usual
	for _, stair := range stairs {
		pauses, level = append(pauses, pause{stair[0].timestamp, stair.least() - level}), stair.least()
	}
	watched.shift(level - l.usual)
	l.before, l.watched = slices.Clip(stairs[len(stairs)-1].last()), begun
	return pauses
}

// shift follows a step of the clock.
func (l *leap) shift(step time.Duration) {
	l.usual = max(l.usual-step, 0)
	l.before.shift(step)
	l.watched.shift(step)
}

func (s arrivals) shift(step time.Duration) {
	for i := range s {
		s[i].late -= step
	}
}

// stairs parts them wherever all that follows is later than the quickest of what came just before.
// One sample makes no stair: it is the last before a stall, and was slow.
func (s arrivals) stairs() (stairs []arrivals) {
	from := 0
	for i := 1; i < len(s); i++ {
		level, before := s[i:].least(), s[from:i].last().least()
		if level-before <= leastStall || i+1 < len(s) && s[i+1:].least()-level > leastStall {
			continue
		}
		if i > 1 {
			stairs = append(stairs, s[from:i])
		}
		from = i
	}
	return append(stairs, s[from:])
}

func (s arrivals) least() time.Duration {
	return slices.MinFunc(s, func(a, b arrival) int { return cmp.Compare(a.late, b.late) }).late
}

func (s arrivals) span() time.Duration { return s[len(s)-1].at.Sub(s[0].at) }

func (s arrivals) last() arrivals {
	for s.span() > usualSpan {
		s = s[1:]
	}
	return s
}

// rise is how much later their second half is than their first.
func (s arrivals) rise() time.Duration { return s[len(s)/2:].least() - s[:(len(s)+1)/2].least() }

func (s arrivals) steady() bool {
	return s.span() >= leastStair && s.rise().Abs() <= steadyWithin
}

// queued reports whether they have fallen back with no leap.
func (s arrivals) queued() bool {
	for i := 1; i < len(s); i++ {
		if s[i].late-s[i-1].late > leastLeap {
			return false
		}
	}
	return s.rise() > steadyWithin
}
