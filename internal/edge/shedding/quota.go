package shedding

import (
	"time"

	"trunkline/internal/sys/mono"
)

const (
	// period is that of a usual quota, and the length of a span of measurement.
	period = 100 * time.Millisecond
	// A quota's stops end within onBeat of a whole number of periods from each other. While it is used up,
	// the process either runs or is in one of them, for steadyShare of the time at least.
	onBeat      = 10 * time.Millisecond
	steadyShare = 0.7
	// It takes leastBeats in a row to show a quota, and one more for each stop that has lately come off the beat, up to mostBeats.
	leastBeats, mostBeats = 2, 6
	strayLife             = 5 * time.Second
	// A quota was only chance once mostDoubt more of its stops have come off the beat than twice those on it.
	mostDoubt = 3
	// Each stop moves the limit by limitWeight. A quota that has stopped nothing for forgetAfter has gone.
	limitWeight = 0.3
	meanSpan    = 600 * time.Millisecond
	forgetAfter = 2200 * time.Millisecond

	// probeEvery leaves time for a keyframe within three seconds of the CPU coming back.
	probeEvery = 700 * time.Millisecond
	// A probe asks for probeGrowth times the limit, so that the quota stops it only briefly, and then for more and more.
	// It fails if it falls probeSlack behind.
	probeGrowth = 1.4
	probeSlack  = period / 4
	// slices is how finely the last period is remembered.
	slices = 50
)

// reading is the process's CPU time at an instant.
type reading struct {
	at   mono.Time
	used time.Duration
}

func (r reading) coresSince(earlier reading) float64 {
	return (r.used - earlier.used).Seconds() / r.at.Sub(earlier.at).Seconds()
}

// span is the time up to the end of a stop, or a period without one.
type span struct {
	from, to reading
	stop     time.Duration
}

func (s span) length() time.Duration { return s.to.at.Sub(s.from.at) }

// quota finds a CPU quota by the beat of its stops. Reading the control group would miss one that is set from outside a
// virtual machine, or by signals.
type quota struct {
	limit  float64   // in cores; zero while there is none
	mean   float64   // of the limit, over about meanSpan
	beatAt mono.Time // the end of its last stop
	// The spans in a row that look like a quota that is used up, and where the first began.
	beats         int
	brief         bool          // one of their stops was shorter than a period
	stops, queued time.Duration // of them all; see follow
	from          reading
	suspectedAt   mono.Time // the end of the last stop that may well have been a quota's
	strays        float64
	doubt         int
	// The end of the last stop of any kind, and how many in a row have been in time with the one before, however long ago that was.
	stoppedAt mono.Time
	inTime    int

	used  [slices + 1]time.Duration // at each slice of the last period
	slice int64                     // of the latest reading

	probeAt     mono.Time
	probeSpans  int     // zero unless one is under way
	asks, asked float64 // cores, in this span of it and in the last
}

// note dates the CPU since the last reading to then. A loop works first, and then sleeps or is stopped.
func (q *quota) note(r reading) {
	slice := int64(r.at) / int64(period/slices)
	for q.slice = max(q.slice, slice-slices-1); q.slice < slice; {
		q.slice++
		q.used[q.slice%(slices+1)] = r.used
	}
}

// isBeat reports whether a span ends with a stop that is in time with an earlier one.
func isBeat(s span, earlier mono.Time) bool {
	since := s.to.at.Sub(earlier)
	return s.stop > 0 && since > onBeat && (since+onBeat)%period < 2*onBeat
}

// follow takes a span, and the time in it that may have been waits for a core. It reports whether that has shown what the limit is.
func (q *quota) follow(s span, afterStop bool, queued time.Duration) (shown bool) {
	onTime := afterStop && isBeat(s, s.from.at)
	q.strays *= max(0, 1-s.length().Seconds()/strayLife.Seconds())
	q.noteStop(s)
	if !onTime || (s.stop+s.to.used-s.from.used).Seconds() < steadyShare*s.length().Seconds() {
		q.beats, q.from, q.brief, q.stops, q.queued = 0, s.to, false, 0, 0
	} else {
		q.beats++
	}
	q.stops, q.queued = q.stops+s.stop, q.queued+queued
	q.brief = q.brief || s.stop > 0 && s.stop < period
	if q.limit > 0 || s.stop > 0 && s.stop < period && q.beatsMissing() <= leastBeats {
		q.suspectedAt = s.to.at
	}
	if q.limit == 0 {
		return false
	}
	stopped := q.beats > 0 || isBeat(s, q.beatAt)
	if s.stop > 0 && !stopped {
		q.doubt++
	}
	switch {
	case stopped:
		q.hit(s)
		return true
	case q.doubt > mostDoubt:
		q.limit, q.probeSpans, q.strays = 0, 0, mostBeats
	case s.to.at.Sub(q.beatAt) > forgetAfter:
		q.limit, q.probeSpans = 0, 0
	case q.probeSpans > 0 && q.lag(s) > probeSlack:
		if q.probeSpans > 1 { // it has run out of cores first
			q.limit = max(q.limit, s.to.coresSince(s.from))
		}
		q.endProbe(s.to.at)
		return true
	case q.probeSpans > 0: // a span can hold more than a quota, by lying across two of its periods, so only two in a row are proof
		q.limit, q.asked, q.asks = max(q.limit, q.asked), q.asks, q.asks*probeGrowth
		q.probeSpans++
		if q.probeSpans > 2 {
			q.asks *= probeGrowth
		}
		return true
	case s.to.at >= q.probeAt, s.stop == 0 && s.to.coresSince(s.from) > 2*q.limit: // more than it could have had
		q.probeSpans, q.asked, q.asks = 1, q.limit, q.limit*probeGrowth
	}
	return false
}

// noteStop tells strays from the stops of a quota that is reached only now and then.
func (q *quota) noteStop(s span) {
	switch {
	case s.stop == 0:
		return
	case isBeat(s, q.stoppedAt) && s.to.at.Sub(q.stoppedAt) < forgetAfter:
		q.inTime++
	case q.limit == 0:
		q.strays++
		fallthrough
	default:
		q.inTime = 0
	}
	q.stoppedAt = s.to.at
}

// beatsMissing is how many more it takes to rule chance out. The first stop of a quota is a stray too, and long stops alone may be a stutter.
// A machine that fills at once has shown no strays yet, and one wait in five ends on the beat.
func (q *quota) beatsMissing() int {
	needed := leastBeats + max(0, int(q.strays-0.5))
	if !q.brief {
		needed += leastBeats
	}
	if q.queued > q.stops*3/4 {
		needed = mostBeats
	}
	return min(needed, mostBeats) - q.beats
}

// hit takes a span that the quota has ended. The period up to then holds the quota, unless that was overdrawn.
func (q *quota) hit(s span) {
	switch {
	case q.beats > 0:
		q.limit += limitWeight * (s.to.coresSince(s.from) - q.limit)
	case s.stop < period:
		q.limit += limitWeight * ((s.to.used-q.used[(q.slice+1)%(slices+1)]).Seconds()/period.Seconds() - q.limit)
	}
	q.mean += min(1, s.length().Seconds()/meanSpan.Seconds()) * (q.limit - q.mean)
	q.beatAt, q.doubt = s.to.at, max(0, q.doubt-2)
	q.endProbe(s.to.at)
}

// meet sets the limit from the beats so far.
func (q *quota) meet(now reading) {
	q.limit, q.beatAt = now.coresSince(q.from), now.at
	q.mean, q.doubt = q.limit, 0
	q.endProbe(now.at)
}

func (q *quota) endProbe(now mono.Time) { q.probeSpans, q.probeAt = 0, now.Add(probeEvery) }

// lag is how far a probe is behind what it asks for.
func (q *quota) lag(s span) time.Duration {
	return s.length() - time.Duration(float64(s.to.used-s.from.used)/q.asks)
}
