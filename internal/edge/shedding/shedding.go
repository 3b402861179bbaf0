// Package shedding decides what a relay gives up when it is short of CPU.
//
// CPU is treated as one more link. Visits to viewers that come late are its queue, whether the relay's own
// work, a quota, other programs or a hypervisor are the cause, and the relay then goes down a ladder of
// steps. To find out whether there is room again it probes, as a link is probed with padding: for a
// moment it uses the CPU that all its clients would need, and sees how much of that it gets.
package shedding

import (
	"time"

	"trunkline/internal/sys/mono"
)

// Step is how much a relay has given up. Each includes those before it.
type Step uint8

// The steps.
const (
	Nothing     Step = iota
	Delay            // frames and sound wait for each other, so there are fewer sends
	HighLayer        // nobody gets more than the medium layer
	MediumLayer      // nobody gets more than the base layer
	HalfOfTiles
	AllTiles
	HalfOfViewers // every second viewer gets nothing
	MostViewers   // only every eighth gets anything
)

func (s Step) String() string {
	return [...]string{"nothing", "delay", "the high layer", "all but the base layer", "half of the tiles", "all tiles", "half of the viewers", "most viewers"}[s]
}

// cost is about what each step needs, as a share of what a speaker and eight tiles do.
var cost = [...]float64{1, 0.9, 0.66, 0.56, 0.45, 0.36, 0.26, 0.18}

// patience is how long each step may fail to keep up, with no less CPU than before, until the next is taken.
var patience = [len(cost)]time.Duration{0, burstLength + 3*Span, 3 * Span, 12 * Span, 6 * Span, 8 * Span, 12 * Span}

const (
	// Span is how long one measurement lasts. It is the period of a usual quota.
	Span = 100 * time.Millisecond
	// A loop that is awake for more than fullShare of a span has no CPU to spare.
	fullShare = 0.85
	// A visit that is later than lateLimit, which is beyond a quota's period, is close to a freeze.
	lateLimit = 110 * time.Millisecond
	// A relay that has been stopped for longStall has frozen every picture, and may be stopped again.
	// It starts again from the base layers.
	longStall = 250 * time.Millisecond
	// A step is chosen to need usableShare of the CPU that there is. The rest is for changes of speaker.
	usableShare = 0.75
	// A picture is taken away only for less than that: when the base layers need over lastShare.
	lastShare = 0.9
	// Viewers are given up only with less than deepShare of the usual CPU. With more, a speaker who stutters is better than none.
	deepShare = 0.36
	// On a shared machine a change of speaker can keep a relay late for burstLength, with over burstShare of its usual CPU.
	burstLength = 8 * Span
	burstShare  = 0.65
	// The bounds of Governor.doubt, which fades over doubtSpans.
	leastDoubt = 6 * Span
	mostDoubt  = 10 * Span
	doubtSpans = 3000
	// needWeight averages the need over some two seconds, which hold a change of speaker.
	needWeight = 0.05
	// The loops' work counts withUpkeep times, for disks and garbage. A rush of handshakes is no part of the need.
	withUpkeep = 1.25

	// probeEvery leaves time for a keyframe within three seconds of the CPU coming back.
	probeEvery = 800 * time.Millisecond
	probeSpan  = 2 * Span
	// A probe asks for probeMargin times what it needs to find, and has been stopped if it does not run for stallAfter.
	probeMargin = 1.15
	stallAfter  = 15 * time.Millisecond
	// A probe asks for at most probeGrowth times the room that is known, so that a quota stops it only briefly.
	probeGrowth = 1.75
)

// Governor chooses the step of one relay. The zero value has given up nothing.
type Governor struct {
	step      Step
	steppedAt mono.Time
	need      float64 // the cores that it would take to give up nothing
	usual     float64 // the need when it last did so
	room      float64 // the cores that it last found there to be
	last      reading // where this span began

	// The spans in a row that have had no CPU to spare, and where the first began.
	fullSpans int
	fullFrom  reading

	// doubt is how long the relay waits before it believes that it gets less CPU. False alarms lengthen it.
	doubt     time.Duration
	unproved  bool // the step was taken on that belief, and no probe has confirmed it
	calmSpans int  // in a row

	probeAt mono.Time
	probe   probe
}

// reading is the process's CPU time at an instant.
type reading struct {
	at   mono.Time
	used time.Duration
}

func (r reading) coresSince(earlier reading) float64 {
	return (r.used - earlier.used).Seconds() / r.at.Sub(earlier.at).Seconds()
}

type probe struct {
	cores   float64 // that it tries to use; zero unless one is under way
	ranAt   mono.Time
	stalled time.Duration
}

func (p *probe) run(now mono.Time) {
	if gap := now.Sub(p.ranAt); gap > stallAfter {
		p.stalled += gap
	}
	p.ranAt = now
}

// Step is what to give up now.
func (g *Governor) Step() Step { return g.step }

// Due is when to call Measure next.
func (g *Governor) Due() mono.Time {
	if g.Probing() {
		return g.last.at.Add(probeSpan)
	}
	return g.last.at.Add(Span)
}

// Probing reports whether a probe is under way.
func (g *Governor) Probing() bool { return g.probe.cores > 0 }

// Behind reports whether a probe has used less CPU than it should have. A loop must then not sleep.
// Call it every few milliseconds during one.
func (g *Governor) Behind(now mono.Time, used time.Duration) bool {
	g.probe.run(now)
	return (used - g.last.used).Seconds() < g.probe.cores*now.Sub(g.last.at).Seconds()
}

// Sample is what a relay has seen of one span.
type Sample struct {
	// Used is the process's CPU time so far.
	Used time.Duration
	// Awake is the greatest share of the span in which a loop was working or waiting for a core. It is 1 if one never slept.
	Awake float64
	// Working is how many cores the loops used, as far as they can tell.
	Working float64
	// Late is the longest that a visit was overdue.
	Late time.Duration
}

// Measure ends a span.
func (g *Governor) Measure(now mono.Time, sample Sample) {
	from, to, stalled := g.last, reading{now, sample.Used}, g.last.at != 0 && now.Sub(g.Due()) > longStall
	g.last = to
	if stalled {
		g.probeAt = now.Add(probeEvery)
		defer func() { g.moveTo(now, max(g.step, MediumLayer)) }()
	}
	switch {
	case from.at == 0:
	case g.Probing():
		// A span can hold one more quota than it has periods, so the time in which it was stopped counts twice.
		g.probe.run(now)
		to.at = to.at.Add(g.probe.stalled)
		g.room, g.probeAt = to.coresSince(from), now.Add(probeEvery)
		g.moveTo(now, min(g.step, g.fitting(g.room)))
		if g.probe.stalled == 0 && g.room*probeMargin > g.probe.cores { // there may be more
			g.probeAt = now
		} else if g.step > Delay {
			g.unproved = false
		}
		if g.unproved && g.step <= Delay {
			g.doubt, g.unproved = min(2*g.doubt+leastDoubt, mostDoubt), false
		}
		g.probe = probe{}
	case sample.Awake > fullShare:
		if g.fullSpans == 0 {
			g.fullFrom = from
		}
		g.fullSpans, g.calmSpans = g.fullSpans+1, 0
		g.yield(now, to.coresSince(g.fullFrom), sample)
	default:
		g.fullSpans, g.calmSpans = 0, g.calmSpans+1
		g.doubt -= g.doubt / doubtSpans
		cores := to.coresSince(from)
		g.need += needWeight * (min(cores, sample.Working*withUpkeep)/cost[g.step] - g.need)
		switch {
		case g.step == Nothing:
			g.usual, g.room = g.need, g.need
		case g.step == Delay && g.calmSpans > 2: // it costs nothing to take again, so it needs no probe
			g.moveTo(now, Nothing)
		case g.step > Delay && now >= g.probeAt && cores > 0:
			// The busiest loop can have one core at most.
			g.probe = probe{cores: min(probeMargin*g.need/usableShare, probeGrowth*max(g.room, cores), cores/sample.Awake), ranAt: now}
		}
	}
}

// yield follows spans in which the relay used all the cores that it could get.
func (g *Governor) yield(now mono.Time, cores float64, sample Sample) {
	// How long this step has been in force, and has not been enough.
	failing := now.Sub(max(g.steppedAt, g.fullFrom.at))
	g.room = cores
	doubt := g.doubt
	if g.step <= Delay && cores > burstShare*g.need {
		doubt = max(doubt, burstLength)
	}
	switch {
	case sample.Late <= lateLimit/2:
	case g.fullSpans == 1 || sample.Late <= lateLimit || sample.Awake < 1 || now.Sub(g.fullFrom.at) < doubt: // it was paused once, keeps up, or catches up whenever it runs
		g.moveTo(now, max(g.step, Delay))
	case g.step < AllTiles && cost[max(g.step, Delay)]*g.need > cores*lastShare: // it is getting less CPU than it did
		g.unproved = g.unproved || g.step <= Delay
		g.moveTo(now, min(g.fitting(cores), AllTiles))
	case g.step >= AllTiles && cores > deepShare*g.usual:
	case g.step == Nothing || failing >= patience[g.step]: // it has more work than it had, which may pass
		g.need = max(g.need, min(cores, sample.Working*withUpkeep)/cost[g.step])
		g.moveTo(now, min(g.step+1, MostViewers))
	}
}

// fitting is the first step that so many cores are enough for.
func (g *Governor) fitting(cores float64) (step Step) {
	for step < MediumLayer && cost[step]*g.need > cores*usableShare {
		step++
	}
	for step < MostViewers && cost[step]*g.need > cores*lastShare {
		step++
	}
	return step
}

func (g *Governor) moveTo(now mono.Time, step Step) {
	if step != g.step {
		g.step, g.steppedAt, g.probeAt = step, now, now.Add(probeEvery)
	}
}
