package congestion

import (
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

const (
	// holdRate paces a new link for the round trip that a train takes, so that the replays which open it do not flood a thin one.
	holdRate = 1000 * units.Kbps
	// wideRate is a load that would fill a link's queue for seconds while a survey holds it back.
	wideRate = 8 * holdRate
	// After a fault, replays come all at once, to an idle link too. So every link is paced at the rate that it has
	// proved, or at wideRoom times its load if that is more. A late driver may catch up by half of wideQueue.
	wideRoom  = 1.25
	wideQueue = 40 * millisecond
	// The load that counts for that grows by loadGrowth a second at most, since a fault inflates it for a moment.
	loadGrowth = 0.25
	// soundEvery is how often a link that carries no largePacket is sent one of padding, whose time shows its rate.
	largePacket = 600
	soundEvery  = 300 * time.Millisecond
	// rivalLinger is how long another sender takes to stop, once it has no reason to go on.
	rivalLinger = 500 * time.Millisecond
)

// TrunkEstimator is the Estimator of a link between two regions. Unlike a viewer's, it probes
// at start-up by itself, hands what it knows to the next link, and may have a rival.
type TrunkEstimator struct{ Estimator }

// trunkCare is the extra care for a link that many people depend on.
type trunkCare struct {
	probedAtStartup bool
	startupProbe    startupProbe
	inUse           bool       // since ProbeAtStartup it has been given a demand, so no longer stands by for another link
	proved          units.Rate // by a long train, on a link that has shown no limit
	random          randomLoss
	load            units.Rate // as of loadAt
	loadAt          mono.Time
	largeAt         mono.Time // when a large packet was last sent
	rivalUntil      mono.Time // zero unless the link may be shared
}

// Checking reports whether the link is being measured, so that SuspectBucket has to wait.
func (e *TrunkEstimator) Checking() bool { return e.updated == 0 || e.search.cause != noDoubt }

// SuspectBucket looks for a policer of about a rate, on a link that has shown no limit. A load within the
// policer's rate shows nothing until a keyframe overflows it.
func (e *TrunkEstimator) SuspectBucket(now mono.Time, rate units.Rate) {
	if e.capacity == 0 && !e.Checking() && e.history.newest >= e.history.oldest {
		rate = min(max(rate, minCapacity), 1000*units.Mbps)
		pace := max(rate, e.history.window().delivered.rate()).Times(shallowShare)
		e.doubt(now, search{cause: maybePoliced, guess: rate, pace: pace, head: usualBucket})
	}
}

// nextSounding is when a large packet of padding is due, or mono.Never.
func (e *Estimator) nextSounding() mono.Time {
	if !e.trunk.probedAtStartup || e.search.cause != noDoubt {
		return mono.Never
	}
	gap := soundEvery
	if e.capacity != 0 { // they take no more of a low-bandwidth link than trains do
		gap = max(gap, e.capacity.Times(probeShare).Time(maxProbeBytes))
	}
	return e.trunk.largeAt.Add(gap)
}

// followLoad takes the load of the latest allocation.
func (t *trunkCare) followLoad(now mono.Time, used units.Rate) {
	t.inUse = t.probedAtStartup
	if t.inUse {
		most := max(t.load, wideRate, t.proved.Times(1/wideRoom)).Times(1 + loadGrowth*min(max(0, now.Sub(t.loadAt)), time.Second).Seconds())
		t.load, t.loadAt = min(used, most), now
	}
}

// widePace is the pace of a link that has shown no limit and has proved a rate; or else units.Unlimited.
// Trains for a light load prove little, so any load counts as wideRate at least.
func (e *Estimator) widePace() units.Rate {
	if e.capacity != 0 || e.trunk.proved == 0 {
		return units.Unlimited
	}
	return max(e.trunk.proved, max(e.trunk.load, wideRate).Times(wideRoom))
}

// SetRival says whether another sender may be using the link. A train proves the whole capacity to each
// of them, so on a link that is thin, or not measured yet, each sends only base layers and at half the pace.
func (e *TrunkEstimator) SetRival(now mono.Time, rival bool) {
	if rival {
		e.trunk.rivalUntil = now.Add(rivalLinger)
	} else if now >= e.trunk.rivalUntil {
		e.trunk.rivalUntil = 0
	}
}

func (e *Estimator) hasRival() bool {
	return e.trunk.rivalUntil != 0 && (e.capacity != 0 || e.search.cause == unmeasured)
}

// ownShare is this sender's part of a pace. It is over half if the base layers need that.
func (e *Estimator) ownShare(pace units.Rate) units.Rate {
	if !e.hasRival() {
		return pace
	}
	return min(pace, max(pace/2, e.demand.Used.Times(wideRoom)))
}
