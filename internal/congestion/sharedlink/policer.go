package sharedlink

import (
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

// A policer shows nothing until it drops packets, and a newcomer's start-up probe would make it drop its neighbours'.
// But the first viewer at an address has measured it alone. So the region remembers that rate, newcomers inherit it in
// place of a probe, and from the second viewer on the line is presumed to be shared.
//
// To check that, several viewers are each sent a burst at once. Behind one policer, the first takes all the tokens.
// After that, single viewers probe what it has to spare.
const (
	// policerSpan is how long the rate is remembered with no news of the line.
	policerSpan = 5 * time.Minute
	// Viewers that already get wellOver times the rate are not behind it.
	wellOver = 1.5
	// The first checkers viewers are sent the bursts of a check.
	checkers = 6
	// They leave within checkSpan. One that takes under leastTaken bytes has found no tokens.
	checkSpan  = 5 * Tick / 4
	leastTaken = 12 << 10
	// A line is probed every quickProbeGap while its base layers lack room that it may have, and else while any layer does.
	quickProbeGap = time.Second
	usualProbeGap = 10 * time.Second
	// For probeSpan after a probe is asked for, light losses may be its doing. Beside higher layers the line is
	// paced at probeShare for probePause, since it has no tokens left for a burst.
	probeSpan  = 7 * Tick
	probePause = 5 * Tick
	probeShare = 0.75
	// Between a probe's bursts the line carries about usualShare of its load, and surely sureShare. Higher layers count on the latter for a rate that it has never had.
	usualShare, sureShare = 0.8, 0.45
)

// probing is what the probes of a policer have shown.
type probing struct {
	at      mono.Time  // the last was asked for
	viewers int        // at the last check
	taken   Taken      // of its bursts
	full    bool       // the last probe found next to nothing to spare
	raised  bool       // it found more, so the next follows at once
	most    units.Rate // that the line has carried
	futile  bool       // it found no room for a base layer that lacked it
}

// Taken is how many bytes have arrived of some viewers' bursts.
type Taken struct{ Bursts, Least, Most, Sum int }

func (t *Taken) add(other Taken) {
	if t.Bursts == 0 || other.Bursts > 0 && other.Least < t.Least {
		t.Least = other.Least
	}
	t.Bursts, t.Most, t.Sum = t.Bursts+other.Bursts, max(t.Most, other.Most), t.Sum+other.Sum
}

// separate reports whether the bursts have met several policers: they took alike, or more than one of a rate has earned since the first.
func (t *Taken) separate(rate units.Rate) bool {
	return t.Bursts >= leastViewers && (4*t.Least > 3*t.Most || t.Least > leastTaken && t.Sum-t.Most > rate.Bytes(checkSpan))
}

// notePolicer takes what viewers have measured. It does not wait for the relay that decides, since a newcomer may be close.
func (d *decision) notePolicer(u *Usage) {
	if d.state == Open && u.Policer > d.policer && u.Delivered < u.Policer.Times(wellOver) {
		d.policer, d.version = u.Policer, d.version+1
	}
}

// presume rations a line at its policer's rate.
func (c *controller) presume(now mono.Time, u *Usage) {
	*c = controller{since: now, delivered: c.delivered, decision: decision{
		version: c.version, cuts: c.cuts, probes: c.probes, state: Shared, presumed: true, calm: true, level: Levels, overhead: usualOverhead,
		policer: c.policer, capacity: c.policer, knee: c.policer, rate: c.policer.Times(keepShare), pace: c.policer.Times(keepShare),
	}}
	c.follow(u)
}

// check follows the bursts that show whether a presumed line is shared, and asks for them when viewers have come.
func (c *controller) check(now mono.Time, u *Usage) {
	p, t := &c.probing, &c.probing.taken
	c.presumed = c.presumed || p.viewers > 0 && p.viewers < leastViewers && u.Viewers >= leastViewers
	if !c.presumed {
		return
	}
	t.add(u.Signs.Taken)
	switch over := now.Sub(p.at) >= probeSpan; {
	case u.Signs.Spare == units.Unlimited || over && t.separate(c.policer):
		c.state, c.since, c.policer, c.presumed = Open, now, 0, false
	case over && 4*t.Least < t.Most:
		c.presumed, p.at, p.viewers = false, 0, 0
	case over && t.Bursts > 1 && u.Viewers < leastViewers && c.level < Levels: // two prove nothing, and must not wait for a third
		c.presumed, p.at = false, 0
	case over && (u.Viewers > p.viewers || c.level < Levels && now.Sub(p.at) > quickProbeGap):
		c.probes, c.probing = c.probes+1, probing{at: now, viewers: u.Viewers}
		c.pace = c.rate.Times(probeShare)
	}
}

// growPoliced asks for a probe if one is due, and reports whether nothing else may raise the rate. One that is too
// high costs base packets. So beside higher layers it rises only by what a probe has shown to be spare.
func (c *controller) growPoliced(now mono.Time, viewers int) bool {
	p, gap := &c.probing, usualProbeGap
	short := c.level < BaseLevels && c.load < c.loadAt(BaseLevels, c.overhead, viewers)
	p.most = max(p.most, c.capacity, c.policer)
	if short && (!p.futile || c.rate < p.most.Times(usualShare)) {
		gap = quickProbeGap
	}
	if !c.presumed && c.level < Levels && (p.raised || now.Sub(p.at) >= gap) && now.Sub(c.since) >= probePause {
		c.probes, p.at, p.raised = c.probes+1, now, false
	}
	if c.level > BaseLevels { // base layers may have had more on trust
		c.rate = min(c.rate, c.policer.Times(keepShare))
	}
	c.pace = c.rate
	if !short && now.Sub(p.at) < probePause {
		c.pace = c.rate.Times(probeShare)
	}
	return !short || p.full
}

// takeSpare follows a probe.
func (c *controller) takeSpare(now mono.Time, spare units.Rate) {
	p, load := &c.probing, min(c.load, c.delivered)
	if spare == units.Unlimited { // it has been lifted
		c.policer = 0
		return
	}
	c.policer = max(c.policer, load.Times(sureShare)+spare)
	p.full, p.futile = spare < c.rate.Times(1-keepShare), c.level < BaseLevels
	rate := load.Times(usualShare) + spare
	if c.level >= BaseLevels {
		rate = min(rate, c.policer)
	}
	if rate.Times(keepShare) > c.rate {
		c.rate, c.pace, c.knee, c.capacity = rate.Times(keepShare), rate.Times(keepShare), rate, max(c.capacity, rate)
		c.movedAt, p.raised, p.futile = now.Add(-raiseGap), true, false
	}
}
