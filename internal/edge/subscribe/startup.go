package subscribe

import (
	"cmp"
	"time"

	"trunkline/internal/base/ratelimit"
	"trunkline/internal/base/units"
	"trunkline/internal/congestion"
	"trunkline/internal/edge/pace"
	"trunkline/internal/edge/shedding"
	"trunkline/internal/edge/switching"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/codec"
)

// Start-up probing finds a new access link's limit before that costs base layers their packets:
//
//  1. The first flight is the base layers, since a newcomer's keyframes and replays are several times what a low-bandwidth link's
//     queue holds. Higher layers follow once the client has reported it.
//  2. Padding makes up the view's rate while slots wait for keyframes, for long enough that a bottleneck shows.
//  3. If no keyframe has done so, a burst of padding shows how keyframes must be paced. Until a burst has been reported,
//     large frames open with one and then trickle, since a slide would overflow a slow link beyond repair.
//  4. A policer passes for a wide link until its saved tokens are spent. So padding spends them at once.
//
// Whenever the load is new, a policerGuard also gives the tiles' base layers priority and a rate of their own.
const (
	// reportWait is the longest that a report of the first packets takes.
	reportWait = 450 * time.Millisecond
	// The view's rate is made up for loadSpan, every loadStep. leastLoad gives the client something to report.
	loadSpan  = 600 * time.Millisecond
	loadStep  = 10 * time.Millisecond
	leastLoad = 100 * units.Kbps
	// A burst whose report is lost proves nothing, so up to mostBursts are sent, burstGap apart.
	mostBursts = 4
	burstGap   = 400 * time.Millisecond
	// Of a large frame's burst, either enough arrives to prove a rate, or enough is cut off to show a limit.
	// The trickle reveals a loss at its end.
	burstPackets = 2 * congestion.ProofBytes / codec.FitsEverywhere
	trickleStep  = 25 * time.Millisecond
	// drainBytes empty a policer's bucket, within drainSpan. That leaves a round trip of the link's first second to find the rate.
	drainBytes = 512 << 10
	drainParts = 12
	drainSpan  = 800 * time.Millisecond
	// A shard begins that for one link in each drainCost, and for a second's worth at once. The others have only their guard.
	drainCost = 10 * time.Millisecond
)

type startup struct {
	at mono.Time // when the link first had a load

	basesOnly  bool
	flight     uint16    // the transport-wide number that ends the first
	flightEnds mono.Time // at the latest; zero until it has left

	due   int // bytes at the view's rate, up to dueAt
	dueAt mono.Time

	bursts  int // how often it has looked whether one is needed
	burstAt mono.Time
	largeAt mono.Time // when the first large frame began
	trickle ratelimit.Bucket

	drained int // bytes
	drainAt mono.Time
}

// noteReport takes the last number that feedback has named, and reports whether that ends the first flight.
func (u *startup) noteReport(now mono.Time, number uint16) bool {
	ends := u.basesOnly && u.flightEnds > now && int16(number-u.flight) >= 0
	if ends {
		u.flightEnds = now
	}
	return ends
}

// endBasesOnly precedes a flush's frames.
func (a *accessLink) endBasesOnly(now mono.Time) {
	if u := &a.startup; u.basesOnly && !a.estimator.InDoubt() && (u.flightEnds != 0 && now >= u.flightEnds || a.limited) {
		u.basesOnly = false
	}
}

// trickles charges a large frame's next packet to the first burst, and reports whether it must wait.
func (a *accessLink) trickles(now mono.Time) bool {
	u := &a.startup
	u.largeAt = cmp.Or(u.largeAt, now)
	return now.Sub(u.largeAt) < reportWait && !a.limited && a.estimator.BurstRate() == 0 && !u.trickle.Take(now, trickleStep, burstPackets*trickleStep)
}

// probeAtStartup follows a flush's frames with the padding that is due, and returns when more is.
func (sub *Subscriber) probeAtStartup(now mono.Time) mono.Time {
	a, u := &sub.access, &sub.access.startup
	if u.at == 0 && a.Used > 0 && sub.out.HasTWCC() {
		u.at, u.dueAt, u.burstAt = now, now, now.Add(loadSpan/2)
	}
	if u.at == 0 || u.bursts == mostBursts && u.flightEnds != 0 {
		return mono.Never
	}
	s := sub.paddingSlot()
	pads := s != nil && s.RTX != 0 && !a.limited
	if u.bursts < mostBursts && now >= u.burstAt && a.estimator.Heard() {
		u.bursts, u.burstAt = u.bursts+1, now.Add(burstGap)
		if pads && a.estimator.BurstRate() == 0 {
			sub.pad(now, s, congestion.ProofBytes*3/2, false)
		}
	}
	next := mono.Never
	if pads {
		next = min(sub.makeUpLoad(now, s), sub.drainPolicer(now, s))
	}
	if last, sent := sub.out.Newest(); u.flightEnds == 0 && sent {
		u.flight, u.flightEnds = last, now.Add(reportWait)
	}
	return next
}

func (sub *Subscriber) makeUpLoad(now mono.Time, padded *slot) mono.Time {
	a, u := &sub.access, &sub.access.startup
	if now.Sub(u.at) >= loadSpan || a.estimator.BurstRate() >= slowRate {
		return mono.Never
	}
	rate, waiting := a.Used, false
	for _, s := range sub.showing {
		waiting = waiting || s.Playing != s.Target
		if s.playsElsewhere(s.Target) { // the last relay loads the link with it
			rate = max(leastLoad, rate-s.cost(s.Target))
		}
	}
	u.due, u.dueAt = u.due+rate.Bytes(now.Sub(u.dueAt)), now
	if !waiting { // slots that play send their own share
		return mono.Never
	}
	sub.pad(now, padded, min(u.due-sub.out.VideoBytes, a.Used.Bytes(2*loadStep)), false)
	return now.Add(loadStep)
}

func (sub *Subscriber) drainPolicer(now mono.Time, padded *slot) mono.Time {
	a, u := &sub.access, &sub.access.startup
	switch {
	case u.drained >= drainBytes || now.Sub(u.at) <= drainSpan && (a.estimator.BurstRate() == 0 || a.estimator.InDoubt()):
		return mono.Never
	case now.Sub(u.at) > drainSpan || a.estimator.Bottleneck() || sub.scheduler.shed != shedding.Nothing || u.drainAt == 0 && !sub.scheduler.policerProbes.Take(now, drainCost, time.Second):
		u.drained = drainBytes
		return mono.Never
	case now >= u.drainAt:
		late, before := now.Sub(cmp.Or(u.drainAt, now)), u.drained
		u.drainAt = now
		a.setPace()
		part := min(drainBytes/drainParts+a.pace.Bytes(late), drainBytes-u.drained)
		a.estimator.Drain(func() { u.drained += sub.pad(now, padded, part, true) })
		u.drainAt = now.Add(max(a.pace.Time(u.drained-before)-late, pace.Step))
	}
	return u.drainAt
}

// A policer lets a new load through on the tokens that it has saved, and then drops the end of every burst, a
// round trip before the relay can know. So while a load is new, each flush sends the tiles' base layers first, and
// no more of them than a policer with room for them has earned since the last.
const (
	// A load of newLoad times the highest so far is guarded until it has sent guardBytes beyond what
	// leastGuardRate has earned: a deep bucket, and all that leaves before its losses have raised a doubt.
	newLoad    = 1.25
	guardBytes = 448 << 10
	// The base layers may leave at guardRoom times their rate, or at leastGuardRate.
	guardRoom      = 1.8
	leastGuardRate = 700 * units.Kbps
)

type policerGuard struct {
	load  units.Rate
	left  int       // bytes of media
	at    mono.Time // when left was last topped up
	began mono.Time // when the load was new
	bases ratelimit.Bucket
}

func (g *policerGuard) observe(now mono.Time, load units.Rate) {
	if load > g.load.Times(newLoad) {
		g.load, g.left, g.began = load, guardBytes, now
	} else if g.left > 0 {
		g.left = min(g.left+leastGuardRate.Bytes(now.Sub(g.at)), guardBytes)
	}
	g.at = now
}

// guarded reports whether a link that has shown no limit carries both kinds of layer, and may drop the end of a burst.
// Besides a policer, a queue that a download is filling does that.
func (a *accessLink) guarded() bool {
	return a.Mixed && !a.limited && (a.guard.left > 0 || a.estimator.Climbing())
}

// passesGuard charges a tile's next packet to the base layers' rate, and reports whether that had room for it.
func (s *slot) passesGuard(now mono.Time) bool {
	a, cadence := &s.sub.access, &s.sub.scheduler.cadence
	switch {
	case s.finishedAt == 0 || s.sentHigher || now.Sub(a.startup.at) < loadSpan: // a connection's first pictures, and a stage that has become a tile
	case a.guard.left > 0 && a.guard.left < guardBytes/3 && now.Sub(s.finishedAt)+cadence.hold > switching.LongestGap: // by now most policers have shown
	default:
		cost := max(a.TileBases.Times(guardRoom), leastGuardRate).Time(len(s.Frame.Packets[s.Sent].Payload))
		return a.guard.bases.Take(now, cost, max(cost, frameHold, cadence.stage))
	}
	return true
}
