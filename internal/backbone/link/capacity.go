package link

import (
	"cmp"
	"time"

	"trunkline/internal/base/pack"
	"trunkline/internal/base/units"
	"trunkline/internal/base/window"
	"trunkline/internal/base/wire"
	"trunkline/internal/congestion"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	arrivalUnit = 50 * time.Microsecond
	// reorderSlack is how long a packet may be overtaken before it is reported lost.
	reorderSlack = 12 * time.Millisecond
	// maxArrivalBytes leaves half of a control packet for its other sections.
	maxArrivalBytes = maxBody / 2
	// earlyReport is the number of packets that are reported without waiting for a heartbeat.
	earlyReport = 400
	// headerShare is what link, UDP and IP headers add to a typical payload.
	headerShare = 0.08
	// blindAfter is longer than any pause that a link survives.
	blindAfter = Lease + trunkHeartbeat
	blindSpan  = 1500 * time.Millisecond
	// spareRoom holds a new speaker's layers.
	spareRoom = 3 * units.Mbps
	// A trunk that is thin, or whose voices take over voiceShare, is scant with less than scantRoom times its voices and base layers.
	// Voices then go without FEC and repair of their own, which cost half as much again, and a base layer starts as soon as it fits.
	scantRoom, voiceShare = 1.5, 0.1
	// It then stays up to scantKeep times that, or mostOverKeep more, since its own first keyframe raises its measured rate.
	scantKeep, mostOverKeep = 1.1, 100 * units.Kbps
	// A report of heavyLosses or more, and a quarter of its packets, may itself be lost to a full queue.
	// The next reportRepeats say its last repeatedArrivals again.
	heavyLosses, reportRepeats, repeatedArrivals = 4, 3, 64
)

// arrivals holds, by packet counter, the arrival times that the peer has not been told yet.
type arrivals struct {
	times    window.Window[mono.Time]
	reported int64
	policed  bool // the peer has a policer on its way, and this way has been checked since
	repeats  int  // reports still to begin where the last one did
}

func (a *arrivals) record(counter int64, at mono.Time) {
	if counter < a.times.First() && counter < a.reported {
		return
	}
	if counter-a.reported > replayWindow {
		a.reported = counter - replayWindow
		a.times.DropBefore(a.reported)
	}
	a.times.Cover(a.reported)
	*a.times.Cover(counter) = at
}

// report appends the first counter and then, for each packet, 1 if it was lost or else twice the
// time since the one before; then -1.
func (a *arrivals) report(now mono.Time, w pack.Writer) pack.Writer {
	// A gap is held back while the packet that overtook it is fresh.
	end, overtaken := a.times.End(), false
	for counter := end - 1; counter >= a.times.First(); counter-- {
		if at := *a.times.At(counter); at != 0 {
			overtaken = now.Sub(at) < reorderSlack
			if !overtaken {
				break
			}
		} else if overtaken {
			end = counter
		}
	}
	if end <= a.times.First() {
		return w
	}
	limit, counter, lost := len(w)+maxArrivalBytes, a.times.First(), int64(0)
	w = w.Uint16(uint16(counter))
	for previous := int64(0); counter < end && len(w) < limit; counter++ {
		at := int64(*a.times.At(counter)) / int64(arrivalUnit)
		if at == 0 {
			w = w.Int(1)
			if counter >= a.reported {
				lost++
			}
			continue
		}
		w, previous = w.Int(2*(at-previous)), at
	}
	a.repeats--
	if lost >= heavyLosses && 4*lost >= counter-a.reported {
		a.repeats = reportRepeats
	}
	a.reported = max(a.reported, counter)
	if a.repeats > 0 {
		counter -= repeatedArrivals
	}
	a.times.DropBefore(counter)
	return w.Int(-1)
}

func (l *Link) receiveArrivals(now mono.Time, r *pack.Reader) {
	var at int64
	first := r.Uint16()
	for counter := first; l.trunk; counter++ {
		step := r.Int()
		if step == -1 || !r.OK() {
			l.budgetNew = l.estimator.Update(now) || l.budgetNew
			l.guard.observe(int(counter-first), l.estimator.Loss())
			l.controlBudget.recount()
			l.setPace()
			l.pacer.SetQueue(l.estimator.Queue())
			l.wakeAt(min(l.estimator.NextProbe(), l.queueDue()))
			return
		}
		l.room.count(counter, step == 1)
		if l.controlBudget.report(counter, step == 1) {
			l.noteFate(now, step == 1)
		}
		if step == 1 {
			l.estimator.Lost(counter)
			continue
		}
		at += step / 2
		l.estimator.Arrived(counter, time.Duration(at)*arrivalUnit)
	}
}

// receivePoliced takes the rate of a policer on the other way, or zero. The two ways of a trunk are mostly sold alike.
func (l *Link) receivePoliced(now mono.Time, rate units.Rate) {
	if rate == 0 {
		l.arrivals.policed = false
	} else if !l.arrivals.policed && !l.estimator.Checking() {
		l.arrivals.policed = true
		l.estimator.SuspectBucket(now, rate)
		l.setPace()
		l.wakeAt(l.estimator.NextProbe())
	}
}

// BudgetChanged reports whether a trunk's estimate has moved since the last Allocate.
func (l *Link) BudgetChanged() bool { return l.budgetNew }

// Allocate decides which of wants a trunk carries. Their rates are of payload; it adds the link's own costs.
// It reports whether the trunk has so much room to spare that a new stream may start unasked.
// away is the payload that goes another way for want of room, so that the trunk goes on looking for more.
func (l *Link) Allocate(wants []congestion.Want, away units.Rate) (roomy bool) {
	l.estimator.ProbeAtStartup()
	cost, budget := l.overhead(), l.budget()
	bases, voices := baseRates(wants)
	l.guard.scant = budget.Keep < bases.Times(scantRoom) && (l.outbox.lowBandwidth || budget.Keep.Times(voiceShare) < voices)
	if l.guard.scant {
		over := min(scantKeep, 1+float64(mostOverKeep)/float64(budget.Keep))
		budget = congestion.Budget{Raise: budget.Keep, Keep: budget.Keep.Times(over), Reserve: 1 - (1-budget.Reserve)/over}
	}
	for i := range wants {
		if wants[i].Audio && l.guard.scant { // a voice's rate has its headers already
			continue
		}
		for layer, rate := range wants[i].Rates {
			wants[i].Rates[layer] = rate.Times(cost)
		}
	}
	budget.Reserve = max(budget.Reserve, l.strain.present())
	if l.blind() {
		budget.Reserve = 1
	}
	demand := congestion.Allocate(budget, congestion.Trunk, wants)
	l.estimator.SetDemand(l.sought(demand, away.Times(cost)))
	bases, _ = baseRates(wants)
	l.guardInterval.rate = max(bases.Times(guardIntervalRoom), leastGuardIntervalRate)
	l.setPace()
	l.budgetNew = false
	l.guard.lean = budget.Higher().Keep < demand.Full.Times(1+fullShare)
	l.wakeAt(l.estimator.NextProbe())
	return budget.Higher().Raise > demand.Full.Times(1+fullShare)+spareRoom
}

// baseRates sums the wanted base layers, and the voices among them.
func baseRates(wants []congestion.Want) (all, voices units.Rate) {
	for _, want := range wants {
		if want.Wanted == 0 {
			continue
		}
		all += want.Rates[protocol.Low]
		if want.Audio {
			voices += want.Rates[protocol.Low]
		}
	}
	return all, voices
}

// blind reports whether the peer is heard, but its reports are far behind. A trunk that is flooded both ways
// delays and drops the very reports that would show it. A longer route looks the same, so it lasts blindSpan at most.
func (l *Link) blind() bool {
	if l.estimator.Unreported(l.heard) < l.LeastRTT()+blindAfter {
		l.sightedAt = l.heard
		return false
	}
	return l.heard.Sub(l.sightedAt) < blindSpan
}

// Retire ends a trunk link's probes, and returns what it has found for the next link to Succeed it with.
func (l *Link) Retire() congestion.InheritedEstimate {
	l.retired = true
	l.controlBudget.retire()
	l.SetOverlap(true)
	return l.estimator.InheritedEstimate()
}

// SetOverlap says whether the trunk has both a retired link and its successor. Each then takes half of any limit.
func (l *Link) SetOverlap(overlap bool) {
	l.overlap = overlap
	l.setPace()
}

func (l *Link) setPace() {
	rate := l.estimator.PacingRate()
	if l.overlap && l.estimator.Budget().Limit() != 0 {
		rate /= 2
	}
	l.pacer.SetRate(min(rate, cmp.Or(l.room.cap, units.Unlimited)))
}

// Succeed starts a trunk's link from what the one before it has measured.
func (l *Link) Succeed(now mono.Time, inherited congestion.InheritedEstimate) {
	l.estimator.Succeed(now, inherited)
	l.setPace()
}

// SetRival says, before Allocate, whether another link may be using the trunk too.
func (l *Link) SetRival(rival bool) { l.estimator.SetRival(l.heard, rival) }

// Wide reports whether a trunk's link has been surveyed, and has shown no limit.
func (l *Link) Wide() bool { return l.estimator.Wide() }

// Limit is what a trunk's link knows of its limit, given what it last returned; see congestion.TrunkEstimator.Limit.
func (l *Link) Limit(told congestion.InheritedEstimate) congestion.InheritedEstimate {
	return l.estimator.Limit(told)
}

// Inherit tells a trunk's link that the one before it was Wide, so that it takes the load at once.
func (l *Link) Inherit(now mono.Time) { l.estimator.Inherit(now) }

var padding [maxBody]byte

// SetIdle says that nothing is wanted of a trunk's link. Once it has been surveyed, it then sends no probes.
func (l *Link) SetIdle(idle bool) { l.room.idle = idle }

func (l *Link) flushProbe(now mono.Time) {
	if l.retired || l.room.idle && !l.estimator.InDoubt() {
		return
	}
	if now >= l.estimator.NextProbe() {
		packets, size := l.estimator.Probe(now)
		for range packets {
			l.transmit(now, l.begin(wire.Probe), padding[:min(maxBody, max(0, size-ipOverhead-wire.PrefixSize-wire.TagSize))])
		}
	}
	l.wakeAt(l.estimator.NextProbe())
}
