package shedding

import (
	"time"

	"trunkline/internal/sys/mono"
)

const (
	// period is that of a usual quota, and the length of a span of measurement.
	period = 100 * time.Millisecond
	// A loop that wanted to run and did not for leastStop has been stopped. A longStop has frozen every picture.
	leastStop   = 20 * time.Millisecond
	longStop    = 200 * time.Millisecond
	stallLength = 400 * time.Millisecond
	stutterGap  = time.Second
	// A loop that is awake for more than fullShare of a span has no CPU to spare.
	fullShare = 0.85
	// Visits that are overdue by lateLimit are close to a freeze.
	lateLimit = 50 * time.Millisecond

	// A relay is short once it has been denied mostDenied of its usual work, or has been late for longer than a burst of work lasts.
	mostDenied  = 120 * time.Millisecond
	burstLength = 800 * time.Millisecond

	// The viewers are dealt dealtShare of the limit. The rest is for changes of speaker.
	dealtShare = 0.82
	// A quota is enforced late, so it seems larger than it is. Each stop at the usual pace takes cautionStep off that, and spans without one give it back.
	cautionStep  = 0.04
	leastCaution = 0.05
	mostCaution  = 0.3
	// Once visits have been late for longer than a burst of work lasts, the share is cut by lateCut again and again. It rises only by over leastRise, since that takes keyframes.
	lateCut   = 0.88
	cutEvery  = 3 * period
	leastRise = 1.05
	// Viewers are given up only with less than deepShare of the usual CPU. With more, a speaker who stutters is better than none.
	deepShare = 0.38
	// The need is a mean over needSpan, which holds a change of speaker.
	needSpan = 2 * time.Second
	// The loops' work counts withUpkeep times, for disks and garbage. A rush of handshakes is no part of the need.
	withUpkeep = 1.25

	// probeEvery leaves time for a keyframe within three seconds of the CPU coming back.
	probeEvery = 700 * time.Millisecond
	// A probe asks for probeGrowth times the limit, so that a quota stops it only briefly. One that ends soon moves the limit by probeWeight.
	probeGrowth = 1.4
	probeWeight = 0.3
)

// Governor estimates the CPU that one relay can get, and chooses its pace and Share. The zero value has CPU to spare.
type Governor struct {
	limit   float64 // in cores; zero while it has met none
	share   Share   // of no meaning without a limit
	need    float64 // the cores that All would take
	usual   float64 // the need before it met the limit
	pacer   pacer
	caution float64 // the part of the limit that the pace leaves unused

	// The first loop's last turn.
	last    reading
	slept   time.Duration
	history history

	spanFrom   reading
	stop       time.Duration // that ended the last span
	longStopAt mono.Time
	stutters   bool
	fullFrom   reading       // the end of the first of the spans in a row that had no CPU to spare
	remeasures bool          // it gets less than its pace, and runs free to see how much there is
	lateFor    time.Duration // of those spans

	probeAt    mono.Time
	probeSpans int     // zero unless one is under way
	probed     float64 // the cores that its last span got
}

// Share is how much to send now.
func (g *Governor) Share() Share {
	share := All
	if g.limit > 0 {
		share = g.share
	}
	if g.stutters { // its sends come in bursts that a last mile may not carry
		share = min(share, baseLayers)
	}
	return share
}

// Limit is how many cores the relay can get, or zero while it has all that it needs.
func (g *Governor) Limit() float64 { return g.limit }

// Probing reports whether a probe is under way.
func (g *Governor) Probing() bool { return g.probeSpans > 0 }

// Pace says how a loop goes on after a turn, by which the process has used so much CPU. It must do nothing before
// restUntil. With spin it must turn again at once, though it has no work. Any loop may call it.
func (g *Governor) Pace(now mono.Time, used time.Duration) (restUntil mono.Time, spin bool) {
	g.pacer.charge(reading{now, used})
	return g.pacer.restUntil(), g.Probing() && g.pacer.credit >= 0
}

// Due is the latest time for the next Turn.
func (g *Governor) Due() mono.Time {
	if g.Probing() {
		return g.last.at.Add(leastRest)
	}
	return g.spanFrom.at.Add(period)
}

// Turn notes a turn of the first loop, which has so far slept for so long of its own will. It reports whether to call Measure.
func (g *Governor) Turn(now mono.Time, used, slept time.Duration) (spanEnds bool) {
	denied := now.Sub(g.last.at) - (slept - g.slept) - (used - g.last.used)
	g.last, g.slept = reading{now, used}, slept
	g.history.note(g.last)
	switch {
	case g.spanFrom.at == 0:
		g.spanFrom = g.last
		return false
	case denied >= leastStop:
		g.stop = denied
	case now.Sub(g.spanFrom.at) >= period:
		g.stop = 0
	default:
		return false
	}
	return true
}

// Sample is what a relay has seen of one span.
type Sample struct {
	// Awake is the greatest share of the span in which a loop had work. It is 1 if one never ran out.
	Awake float64
	// Working is how many cores the loops used, as far as they can tell.
	Working float64
	// Late is the longest that a visit was overdue.
	Late time.Duration
}

// Measure ends a span.
func (g *Governor) Measure(sample Sample) {
	from, now := g.spanFrom, g.last.at
	g.spanFrom = g.last
	g.noteStutter(now)
	switch {
	case g.Probing():
		g.probe(now)
	default:
		g.follow(from, sample)
		if g.limit > 0 && now >= g.probeAt && !g.remeasures {
			g.probeSpans, g.probed = 1, g.limit
			g.restart()
		}
	}
	switch g.pacer.cores = g.limit * (1 - g.caution); {
	case g.remeasures:
		g.pacer.cores = 0
	case g.probeSpans > 2:
		g.pacer.cores = g.probed * probeGrowth * probeGrowth
	case g.Probing():
		g.pacer.cores = g.probed * probeGrowth
	}
}

// noteStutter looks for one long stop soon after another, or one that has outlasted the links.
func (g *Governor) noteStutter(now mono.Time) {
	recent := g.longStopAt != 0 && now.Sub(g.longStopAt)-g.stop < stutterGap
	if g.stop >= longStop {
		g.longStopAt = now
	}
	g.stutters = g.stop >= stallLength || recent && (g.stutters || g.stop >= longStop)
}

// follow takes a span of usual work.
func (g *Governor) follow(from reading, sample Sample) {
	// A relay that catches up between long stops lacks no CPU.
	full := sample.Awake == 1 || g.stop < longStop && (g.stop > 0 || sample.Awake > fullShare)
	late := full && sample.Awake > fullShare && sample.Late > lateLimit
	if g.lateFor += min(g.last.at.Sub(from.at), 2*period); !late {
		g.lateFor = 0
	}
	if !full || g.limit > 0 {
		cores := min(g.last.coresSince(from), sample.Working*withUpkeep)
		g.need += min(1, g.last.at.Sub(from.at).Seconds()/needSpan.Seconds()) * (cores/float64(g.dealt()) - g.need)
	}
	switch {
	case g.limit == 0:
		g.usual, g.caution = g.need, leastCaution
	case g.stop == 0:
		g.caution = max(g.caution-cautionStep/4, leastCaution)
	default:
		g.caution = min(g.caution+cautionStep, mostCaution)
		if g.stop > period/2 { // the limit has just shown itself
			g.probeAt = max(g.probeAt, g.last.at.Add(probeEvery/2))
		}
	}
	switch {
	case !full:
		g.fullFrom, g.remeasures = reading{}, false
	case g.fullFrom.at == 0: // one stop says nothing of the next
		g.fullFrom = g.last
	default:
		g.yield()
	}
	if g.limit > 0 && g.lateFor > burstLength {
		before := g.share
		g.deal(before * lateCut)
		g.need, g.lateFor = g.need*float64(before/g.share), burstLength-cutEvery
	}
}

func (g *Governor) dealt() Share {
	if g.limit == 0 {
		return All
	}
	return g.share
}

// yield follows spans in which the relay has used all that it could get.
func (g *Governor) yield() {
	lasted, got := g.last.at.Sub(g.fullFrom.at), g.last.coresSince(g.fullFrom)
	denied := func(cores float64) time.Duration { return time.Duration(float64(lasted) * (1 - got/cores)) }
	switch {
	case g.limit == 0 && (denied(g.need) > mostDenied || g.lateFor > burstLength):
		g.share, g.need = All, max(g.need, got)
		g.meet(got)
	case g.limit == 0:
	case g.remeasures && lasted > 3*period/2:
		g.meet(got)
	case g.remeasures:
	case denied(g.pacer.cores*0.9) > mostDenied:
		g.restart()
		g.remeasures, g.fullFrom = true, g.last
	}
}

// meet starts afresh under a limit.
func (g *Governor) meet(limit float64) {
	g.limit, g.probeAt, g.remeasures, g.lateFor = limit, g.last.at.Add(probeEvery), false, 0
	g.deal(min(g.share, g.fitting()))
	g.restart()
}

// restart forgets what another pace has caused.
func (g *Governor) restart() {
	g.fullFrom, g.pacer.credit, g.pacer.last = reading{}, 0, g.last
}

// probe ends a span of a probe. A span can hold more than a quota, by lying across two of its periods, so only two in a row are proof.
func (g *Governor) probe(now mono.Time) {
	if g.stop == 0 && g.pacer.credit < pacerDepth/2 {
		g.limit, g.probed = max(g.limit, g.probed), g.pacer.cores
		g.probeSpans++
	} else {
		if got := g.history.cores(g.last); g.probeSpans > 2 {
			g.limit = max(g.limit, got)
		} else if g.stop > 0 && g.stop < period {
			g.limit += probeWeight * (max(got, g.limit*(1-cautionStep*2)) - g.limit)
		}
		if g.probeAt = now.Add(probeEvery); g.probeSpans > 3 { // it has got far, so that may have been chance
			g.probeAt = now
		}
		g.probeSpans = 0
	}
	g.restart()
	switch fitting := g.fitting(); {
	case fitting >= All:
		g.limit, g.probeSpans = 0, 0
	case fitting > g.share*leastRise || g.share < stages:
		g.deal(max(fitting, g.share))
	}
}

func (g *Governor) fitting() Share { return Share(g.limit * dealtShare / g.need) }

func (g *Governor) deal(share Share) {
	least := stages
	if g.limit < g.usual*deepShare {
		least = nobody
	}
	g.share = max(share, least)
}
