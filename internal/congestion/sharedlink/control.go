package sharedlink

import (
	"math"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

const (
	// heavyLoss is more than a download causes, or than usable lines lose at random.
	heavyLoss = 0.2
	// Where sound and the stage do not fit, the loss stays above steadyLoss.
	steadyLoss = 0.06

	// A cut keeps cutShare of the rate. A queue is then drained within about drainSpan, by leaving up to mostDrain free.
	cutShare  = 0.94
	drainSpan = 800 * time.Millisecond
	mostDrain = 0.3
	// Losses in the settleSpan after a cut may be random ones. Those that only come as the rate grows are not.
	settleSpan = 1500 * time.Millisecond
	// A queue must have shrunk after each drainCheck.
	drainCheck = 3 * Tick
	// Each second the rate grows by leastGrowth, and by growth times its distance from the knee, up to mostGrowth.
	// leastGrowth is more the less each viewer has, so that the addresses of one line draw level.
	leastGrowth = 0.003
	growth      = 0.6
	mostGrowth  = 0.2
	// Well above all that the line has delivered, it grows by untriedGrowth at most.
	untriedGrowth = 0.025
	// A download may have all but stageRoom times what sound and the stage take. Their keyframes need the margin.
	stageRoom = 1.6
	// The stages win that room back only from beyond its downloadShare of the line.
	downloadShare = 0.25
	// A line is open again when it has been paced at openRoom times all that is wanted, with no cut for openSpan.
	openRoom = 3
	openSpan = 30 * time.Second
	// Means are over about meanTicks.
	meanTicks = 12
)

// decision is all that the next relay needs to go on deciding.
type decision struct {
	version, cuts uint64
	state         State
	calm          bool       // the line as a whole has lately shown no congestion
	presumed      bool       // to be shared, for its policer
	probes        uint64     // how many have been asked for
	rate          units.Rate // that the line is thought to have room for
	capacity      units.Rate // the most that it has delivered since it last lost heavily
	knee          units.Rate // at which it was last congested
	policer       units.Rate // as a viewer has measured it, or zero
	pace          units.Rate // the rate, less what drains a queue
	before        float64    // the share of spaced packets lost when the state began
	waited        float64    // the share of bursts that waited before a test that queues have started; else zero
	level         float64    // the levels that a viewer gets, on average
	load          units.Rate // at that level
	overhead      units.Rate // what a viewer is sent beyond its rungs: sound, repair and padding
}

// controller finds a line's rate. It sends no probe: keyframes keep the pacers busy, so they try each higher rate.
type controller struct {
	decision
	allocator
	since                 mono.Time // the state began, or the rate was cut
	testEnds              mono.Time
	delivered             units.Rate // lately
	signs                 Signs      // since they were last judged
	loss                  float64    // the mean share
	spaced                float64    // the same of spaced packets, until a test
	waits                 float64    // the same of bursts that waited
	usual                 float64    // the share of viewers that lose a packet in a Tick with no congestion
	random                float64    // the share of packets that they lose then
	mostUsual, mostRandom float64    // as they were at the end of the last settleSpan
	overflows             bool       // it did at the last judgement
	probing               probing
	uneasyAt              mono.Time
	queue                 time.Duration
	queueAt               mono.Time
	width                 width
}

// step takes the usage of all viewers.
func (c *controller) step(now mono.Time, u *Usage) {
	c.version++
	if c.since == 0 {
		c.since, c.testEnds, c.delivered, c.spaced = now, now.Add(testSpan), u.Delivered, u.Signs.spacedLoss()
		c.waits = u.Signs.waited()
	}
	c.delivered += (u.Delivered - c.delivered) / 3
	c.follow(u)
	c.signs.Add(u.Signs)
	if c.state == Shared && c.policer != 0 { // its bursts change what pairs show, and its rate does not
		c.check(now, u)
	} else if c.state.Budgeted() {
		c.widen(now, u.Pairs)
		c.narrow(now)
	}
	switch {
	case !c.state.Budgeted():
		c.watch(now, u)
	case c.state == Testing && c.waited != 0:
		c.testQueues(now)
	case c.state == Testing:
		c.test(now)
	case 2*u.Strained > u.Viewers && (!c.presumed || now.Sub(c.since) > reportLife): // or else shards have yet to hear of the ration
		c.state, c.since, c.before, c.policer = Separate, now, c.random, 0
	case c.policer != 0 && u.Viewers == 1 && now.Sub(c.since) > reportLife:
		c.state, c.since = Open, now
	case c.signs.Heard >= max(u.Viewers/2, 2*min(u.Viewers, leastViewers)):
		c.judge(now, u)
	}
	if c.state.Budgeted() {
		c.allocate(now, &c.decision, u)
	}
}

// judge moves a shared link's rate by the signs so far.
func (c *controller) judge(now mono.Time, u *Usage) {
	signs, viewers := c.signs, u.Viewers
	if c.policer != 0 && !c.presumed && signs.Spare != 0 {
		c.takeSpare(now, signs.Spare)
	}
	wait, lossy := signs.wait(), c.learn(now)
	again := c.overflows // or else it may be the end of an outage
	c.overflows = 3*signs.Lossy > signs.Heard && (signs.loss() > c.random+heavyLoss || c.loss > c.random+steadyLoss)
	switch {
	case c.overflows && (again || wait != 0), c.policer != 0 && !c.presumed && lossy && signs.loss() > c.random+heavyLoss/2:
		if c.policer != 0 && c.level > BaseLevels { // it drops base packets until the rate is right
			c.level, c.movedAt = BaseLevels, now
		}
		c.capacity, c.loss = min(max(c.delivered, c.rate.Times(1-2*max(signs.loss(), c.loss))), u.width()), c.random
		c.cut(now, min(c.rate, c.capacity).Times(cutShare), wait)
	case wait != 0 && c.pace < c.rate && c.drains(now, wait):
	case wait != 0 || lossy || c.overflows:
		c.yield(now, c.stages(viewers), wait)
	default:
		c.grow(now, viewers)
	}
}

// learn takes the signs into the means, and reports whether more viewers have lost packets than chance explains.
func (c *controller) learn(now mono.Time) (lossy bool) {
	signs, excused := c.signs, c.usual*float64(c.signs.Heard)
	lossy = float64(signs.Lossy) > excused+3*math.Sqrt(excused*(1-c.usual))+1+float64(signs.Heard)/50 ||
		2*signs.Lossy > signs.Heard && signs.loss() > 2*c.random+steadyLoss
	if c.width.limits(c.capacity) && 4*signs.Waited < signs.Bursts { // a queue drops nothing while it is empty
		lossy = false
	}
	if now.Sub(c.probing.at) < probeSpan && signs.loss() < c.random+heavyLoss/2 {
		lossy = false
	}
	c.signs, c.loss = Signs{}, c.loss+(min(signs.loss(), c.random+heavyLoss)-c.loss)/meanTicks
	c.capacity = max(c.capacity, min(c.delivered, c.rate))
	if signs.wait() != 0 || lossy || 2*signs.Lossy > signs.Heard && signs.loss() > heavyLoss/2 {
		c.uneasyAt = now
	}
	c.calm = now.Sub(c.uneasyAt) > drainCheck
	if signs.wait() == 0 {
		c.usual, c.random = lowMean(c.usual, signs.lossy()), min(lowMean(c.random, signs.loss()), steadyLoss)
	}
	if now.Sub(c.since) < settleSpan {
		c.mostUsual, c.mostRandom = c.usual, c.random
	}
	c.usual, c.random = min(c.usual, c.mostUsual), min(c.random, c.mostRandom)
	return lossy
}

// lowMean moves a mean towards a sample, and quickly towards one that is far below it.
func lowMean(mean, sample float64) float64 {
	if sample < mean/4 {
		return mean + (sample-mean)/(meanTicks/2)
	}
	return mean + (sample-mean)/(2*meanTicks)
}

// stages is the rate at which sound and the stages play well.
func (c *controller) stages(viewers int) units.Rate {
	return max(c.loadAt(1, usualOverhead, viewers).Times(stageRoom), c.loadAt(1, c.overhead, viewers).Times(1/raiseShare))
}

// yield cuts the rate for a queue or light loss, but keeps what the stages need if the line has carried that.
// Congestion at less than the line has carried is a download's, from which the stages win their room back.
func (c *controller) yield(now mono.Time, stages units.Rate, wait time.Duration) {
	if c.level < 1/raiseShare && c.rate <= c.capacity.Times(keepShare) {
		c.capacity = c.capacity.Times(1 / keepShare)
	}
	if wait != 0 && c.loss < c.random+steadyLoss/3 { // a download's overflows have made the line no narrower
		c.capacity = max(c.capacity, c.width.rate().Times(1-downloadShare))
	}
	lower := min(c.rate, max(c.capacity, c.rate.Times(testShare))).Times(cutShare)
	switch again := now.Sub(c.since) < settleSpan; {
	case again: // the load must fall too
		lower = max(min(lower, c.load), c.rate.Times(testShare*cutShare))
	case c.rate < stages: // the line's other addresses may have tiles to give up first
		lower = c.rate.Times((1 + keepShare) / 2)
	}
	c.cut(now, max(lower, min(stages, c.capacity.Times(cutShare), c.rate.Times(1/keepShare))), wait)
}

// drains reports whether a queue has been shrinking since the last cut, as far as can be told yet.
func (c *controller) drains(now mono.Time, wait time.Duration) bool {
	if c.queueAt != 0 && now.Sub(c.queueAt) < drainCheck {
		return true
	}
	shrinks := c.queueAt == 0 || wait < c.queue
	c.queue, c.queueAt = wait, now
	return shrinks
}

func (c *controller) cut(now mono.Time, rate units.Rate, wait time.Duration) {
	c.cuts, c.width.share, c.width.inherited = c.cuts+1, 0, false
	c.rate = max(rate, leastViewers*usualOverhead)
	c.knee = c.rate.Times(1 / cutShare)
	c.pace = c.rate.Times(1 - min(wait.Seconds()/drainSpan.Seconds(), mostDrain))
	c.since, c.signs, c.queueAt = now, Signs{}, 0
}

func (c *controller) grow(now mono.Time, viewers int) {
	if c.policer != 0 && c.growPoliced(now, viewers) {
		return
	}
	calm, most := now.Sub(c.since), openRoom*c.loadAt(Levels, c.overhead, viewers)
	speed := min(leastGrowth*max(1, 4*float64(c.stages(viewers))/float64(c.rate))+growth*math.Abs(float64(c.rate)/float64(max(1, c.knee))-1), mostGrowth)
	tried := c.capacity.Times(1 / cutShare)
	switch widened := c.capacity.Times(testShare) > c.knee; {
	case widened && c.level == Levels: // no further load will try it
		tried = most
	case widened || c.level < 1:
		tried = c.capacity.Times(1 + mostGrowth)
	}
	if c.rate > tried {
		speed = min(speed, untriedGrowth)
	}
	c.rate = max(c.rate, min(c.rate.Times(1+speed*Tick.Seconds()), most))
	c.pace = c.rate
	if c.rate >= most && calm > openSpan {
		c.state = Open
	}
}
