package shedding

import (
	"time"

	"trunkline/internal/sys/mono"
)

const (
	// A loop that wanted to run and did not for leastStop has been stopped. A longStop has frozen every picture.
	leastStop = 20 * time.Millisecond
	longStop  = 200 * time.Millisecond
	// A relay stutters for stutterGap after two long stops within that time, or after one of stallLength, which outlasts its links.
	stutterGap  = time.Second
	stallLength = 400 * time.Millisecond

	// A relay is late while it is awake for over fullShare of the time, and flushes are overdue by lateLimit.
	fullShare = 0.85
	lateLimit = 80 * time.Millisecond
	// Once it has been late for longer than a burst of work lasts, its share is cut by lateCut in every cutEvery.
	burstLength = 1600 * time.Millisecond
	lateCut     = 0.88
	cutEvery    = 300 * time.Millisecond
	// A contended relay is late in fits, so their time adds up, and is forgiven lateLeak times as slowly.
	lateLeak = 2
	// Its idle time says nothing of the machine's. So it keeps a cut for contendedHold, and then takes back up to contendedRise a second, by how little it waits.
	contendedHold = 4 * time.Second
	contendedRise = 0.1
	// A quota is believed once it has denied the relay mostDenied of its usual work.
	mostDenied = 80 * time.Millisecond

	// The viewers are dealt dealtShare of the CPU that there is. The rest is for changes of speaker.
	dealtShare = 0.72
	// A share changes only by over leastChange, since that takes keyframes. Without a quota it can rise in every riseEvery.
	leastChange = 1.06
	riseEvery   = 600 * time.Millisecond
	// Viewers are given up only once their stages alone stall, and with less than deepShare of the usual CPU.
	// With more, a speaker who stutters is better than none.
	deepShare = 0.44
	// Rare wakes and flushes alone can make the need seem mostThrift times smaller than it is without a quota.
	mostThrift = 2.5
	// The need is a mean over needSpan, which holds a change of speaker.
	needSpan = 2 * time.Second
	// The loops' work counts withUpkeep times, for disks and garbage. A rush of handshakes is no part of the need.
	withUpkeep = 1.25
)

// Governor chooses the Share of one relay. The zero value has given up nothing.
type Governor struct {
	given Share   // up, of All
	need  float64 // the cores that All would take
	usual float64 // the need before it met a quota
	quota quota

	pressure   pressure
	contention contention
	rush       rush
	cutAt      mono.Time
	behindAt   mono.Time // it was last halfway to a cut

	// The first loop's last turn.
	last  reading
	slept time.Duration

	span        span // the last that has ended
	afterStop   bool // the one before it ended with a stop
	longStopAt  mono.Time
	stutters    bool
	failsStages bool
	lateFor     time.Duration
	// How long it has been since it was last late or took something back, and how much of that it was awake.
	calmFor, awakeFor time.Duration
}

// Share is how much to send now.
func (g *Governor) Share() Share {
	switch {
	case g.stutters: // its sends come in bursts that an access link may not carry
		return min(g.dealt(), baseLayers)
	case g.Contended():
		return min(g.dealt(), allLayers)
	}
	return g.dealt()
}

func (g *Governor) dealt() Share { return All - g.given }

// Stutters reports whether the process has lately been stopped for long.
func (g *Governor) Stutters() bool { return g.stutters }

// Overloaded reports whether there is too much work to take more. A stutter alone is not that.
// A contended relay gives the high layer up first, since its neighbours are likely to be as short. The next step is all
// that it has left to give for a failed neighbour's clients.
func (g *Governor) Overloaded() bool {
	if g.Contended() {
		return g.contention.full || g.span.to.at < g.contention.shutUntil
	}
	return g.dealt().Step() > Delay
}

// Limit is the relay's quota in cores, or zero while it meets none.
func (g *Governor) Limit() float64 { return g.quota.limit }

// Capped reports whether a quota is being reached, though it may not yet deny the relay anything.
func (g *Governor) Capped() bool {
	return g.quota.limit > 0 || g.quota.inTime > leastBeats && g.last.at.Sub(g.quota.stoppedAt) < forgetAfter
}

// Halts reports whether the relay is contended, has a quota, or has just been stopped as if it had. The next stop may be much longer.
func (g *Governor) Halts() bool {
	return g.Contended() || g.quota.suspectedAt != 0 && g.last.at.Sub(g.quota.suspectedAt) < stutterGap
}

// Probing reports whether a probe is under way.
func (g *Governor) Probing() bool { return g.quota.probeSpans > 0 }

// Spins reports whether a loop must turn again at once, though it has no work, so that a probe gets the CPU that it asks for.
func (g *Governor) Spins(now mono.Time, used time.Duration) bool {
	return g.Probing() && g.quota.lag(span{from: g.span.to, to: reading{now, used}}) > -probeSlack/2
}

// Due is when to call Turn again. That may wait for the end of a tick, but not beyond WakeBy.
func (g *Governor) Due() mono.Time { return min(g.span.to.at.Add(period), g.WakeBy()) }

// WakeBy is Never but in a probe, which would take the loop's own sleep for a want of CPU.
func (g *Governor) WakeBy() mono.Time {
	if g.Probing() {
		return g.last.at.Add(probeSlack / 2)
	}
	return mono.Never
}

// WantsTurn is false while a turn can neither end a span nor show a stop, and so is not worth reading the CPU time for.
func (g *Governor) WantsTurn(now mono.Time, slept time.Duration) bool {
	awake := now.Sub(g.last.at) - (slept - g.slept)
	return g.quota.limit > 0 || g.span.stop > 0 || awake >= leastStop/4 || now >= g.Due()
}

// Turn notes a turn of the first loop, which has so far slept for so long of its own will. It reports whether to call Measure.
func (g *Governor) Turn(now mono.Time, used, slept time.Duration) (spanEnds bool) {
	denied := now.Sub(g.last.at) - (slept - g.slept) - (used - g.last.used)
	g.last, g.slept = reading{now, used}, slept
	g.quota.note(g.last)
	if denied < leastStop {
		denied = 0
	}
	switch {
	case g.span.to.at == 0:
		g.span.to = g.last
	case denied > 0 || now.Sub(g.span.to.at) >= period:
		g.afterStop, g.span = g.span.stop > 0, span{g.span.to, g.last, denied}
		return true
	}
	return false
}

// Sample is what a relay has seen of one span.
type Sample struct {
	// Awake is the greatest share of the span in which a loop worked or waited for a core.
	Awake float64
	// Working is how many cores the loops used, as far as they can tell.
	Working float64
	// Late is the longest that a flush was overdue.
	Late time.Duration
	// Queued is how long its threads were on a run queue, added up. Loops is how many ran side by side.
	Queued time.Duration
	Loops  int
	// Grouped says that a control group has set a quota, whose stops the kernel may count as time on a run queue.
	Grouped bool
	// Rush says that clients have lately come in numbers.
	Rush bool
}

// Measure ends a span.
func (g *Governor) Measure(sample Sample) {
	g.noteStutter()
	probed, limited := g.Probing(), g.quota.limit > 0
	queued := sample.Queued
	if sample.Grouped {
		queued = 0
	}
	shown := g.quota.follow(g.span, g.afterStop, queued)
	if limited { // a kernel may count a quota's stops as waits
		g.contention = contention{}
	} else {
		g.contention.follow(g.span, waitingIn(g.span, sample), g.usual, g.dealt())
	}
	if !probed {
		g.noteWork(sample)
		g.pressure.follow(g.span.length(), sample)
	}
	g.failsStages = g.failsStages || g.dealt() <= stages+rounding && sample.Late+g.span.stop >= stallLength
	switch {
	case shown:
		g.fitQuota(probed)
	case !limited && g.isDenied(sample):
		g.quota.meet(g.last)
		g.need, g.lateFor = max(g.need, g.quota.limit), 0
		g.deal(min(g.dealt(), g.fitting()))
	case limited && g.quota.limit == 0:
		g.deal(g.dealt())
	case !limited && g.given > 0 && g.calmFor >= riseEvery:
		g.rise()
	}
	g.followRush(sample.Rush)
	g.cutIfLate(sample.Late)
}

// rise takes back some of what was given up with no quota. A relay that keeps up does so though it still waits for cores.
func (g *Governor) rise() {
	bearable := spareWaiting
	if g.last.at.Sub(g.behindAt) > contendedHold {
		bearable = shutWaiting
	}
	switch {
	case !g.Contended():
		g.deal(g.dealt() * Share(max(1, dealtShare*g.calmFor.Seconds()/max(g.awakeFor, time.Millisecond).Seconds())))
	case g.contention.waiting < bearable && g.last.at.Sub(g.cutAt) > contendedHold:
		g.deal(g.dealt() + Share(contendedRise*(1-g.contention.waiting/bearable)*g.calmFor.Seconds()))
	}
	g.calmFor, g.awakeFor = 0, 0
}

// cutIfLate does not wait for the cause of stops that freeze every picture, unless that is known to be contention.
func (g *Governor) cutIfLate(late time.Duration) {
	if !g.Contended() && g.span.stop > 0 && late >= stallLength && g.lateFor > burstLength/3 && g.dealt() > baseLayers+rounding {
		g.deal(baseLayers)
		g.cutAt = g.last.at
	}
	if g.lateFor > burstLength/4 {
		g.behindAt = g.last.at
	}
	if g.lateFor > burstLength {
		before := g.dealt()
		g.deal(before * lateCut)
		g.need, g.lateFor, g.cutAt = g.need*float64(before/g.dealt()), burstLength-cutEvery, g.last.at
	}
}

func (g *Governor) noteStutter() {
	now, stop := g.last.at, g.span.stop
	recent := g.longStopAt != 0 && now.Sub(g.longStopAt)-stop < stutterGap
	if stop >= longStop {
		g.longStopAt = now
	}
	g.stutters = stop >= stallLength || recent && (g.stutters || stop >= longStop)
}

func (g *Governor) noteWork(sample Sample) {
	length := g.span.length()
	late, counted := sample.Late, min(length, longStop)
	if g.Contended() { // frames wait in the socket too, before any flush is due for them
		late += g.span.stop
		if late < longStop { // a cut would cost viewers more than such lateness does
			counted /= lateLeak
		}
	}
	if sample.Awake > fullShare && late > lateLimit {
		g.lateFor, g.calmFor, g.awakeFor = g.lateFor+counted, 0, 0
	} else {
		g.lateFor, g.calmFor, g.awakeFor = max(0, g.lateFor-length/lateLeak), g.calmFor+length, g.awakeFor+time.Duration(sample.Awake*float64(length))
		if !g.Contended() {
			g.lateFor = 0
		}
	}
	if g.quota.limit > 0 || g.span.stop == 0 {
		cores := min(g.span.to.coresSince(g.span.from), sample.Working*withUpkeep)
		g.need += min(1, length.Seconds()/needSpan.Seconds()) * (cores/float64(g.Share()) - g.need)
	}
	if g.quota.limit == 0 && g.given == 0 {
		g.usual = g.need
	}
}

// isDenied reports whether a quota is keeping the relay from its work. It waits for one beat less when much is denied.
func (g *Governor) isDenied(sample Sample) bool {
	if g.quota.beatsMissing() > 1 || sample.Awake < steadyShare {
		return false
	}
	lasted := g.last.at.Sub(g.quota.from.at)
	denied := time.Duration(float64(lasted) * (1 - g.last.coresSince(g.quota.from)/(g.need*float64(g.Share()))))
	return denied > 3*mostDenied || g.quota.beatsMissing() <= 0 && (denied > mostDenied || sample.Awake == 1 && (g.lateFor > burstLength/3 || sample.Late > longStop))
}

// fitQuota follows news of the limit. Only a probe shows room for more.
func (g *Governor) fitQuota(probed bool) {
	switch fitting, share := g.fitting(), g.dealt(); {
	case probed && fitting >= All && g.quota.limit*dealtShare >= min(g.usual, g.need*mostThrift):
		g.quota, g.need = quota{}, min(g.need, g.usual) // the work that no share reduces has swollen it
		g.deal(All)
	case probed && (fitting > share*leastChange || share < stages), fitting < share*lateCut:
		g.deal(fitting)
	default: // viewers come back as soon as the quota is not small after all, since a relay that keeps using it up never probes
		g.deal(share)
	}
}

func (g *Governor) fitting() Share { return Share(g.quota.limit * dealtShare / g.need) }

// deal stops a picture only under a quota. A relay that queues for a core gets one as soon as others are done.
func (g *Governor) deal(share Share) {
	least, most := stages, allLayers
	switch {
	case g.quota.limit == 0:
		least, most = thinnedTiles, All
	case g.failsStages && g.quota.mean < g.usual*deepShare:
		least = nobody
	}
	g.failsStages = g.failsStages && least == nobody
	g.given = All - min(max(share, least), most)
}
