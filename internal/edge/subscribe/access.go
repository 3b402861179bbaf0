package subscribe

import (
	"cmp"
	"time"

	"trunkline/internal/base/ratelimit"
	"trunkline/internal/base/units"
	"trunkline/internal/congestion"
	"trunkline/internal/edge/allocate"
	"trunkline/internal/edge/pace"
	"trunkline/internal/edge/transport"
	"trunkline/internal/sys/mono"
)

const (
	// A link that has shown no limit is still paced, at this rate or at several times what it
	// carries, so that a replay does not overflow a home's queue. A usual keyframe leaves at once.
	openRate   = 20 * units.Mbps
	openFactor = 4
	openBurst  = 25 * time.Millisecond
	// One that has shown itself much faster is paced at fastRate.
	fastRate = 80 * units.Mbps
	// One on which no burst has crossed at the open rate is paced at the best rate that one has, and at least
	// at slowFactor times what it carries. Keyframes that come together would overflow it otherwise.
	// Below slowRate its bursts are shorter too.
	slowRate   = 15 * units.Mbps
	slowFactor = 2
	slowBurst  = 10 * time.Millisecond
	// A line that a few viewers share is not rationed under a light load. So beyond its first burst, each paces itself as one of usualSharers.
	usualSharers = 3
	// A client whose first report is overdue may lack its keys, because media has crowded out
	// the end of the handshake. It gets muteRate for muteSpan.
	muteSpan = 3 * time.Second
	muteRate = 700 * units.Kbps
	// faintLoss is the least loss that is worth a packet of padding after each base frame.
	faintLoss = 0.001
	// These shares of a transport.Stream's capacity are its budget. The rest drains its queue.
	streamKeep, streamRaise = 0.9, 0.8
)

// accessLink is the path to one viewer. It turns the bandwidth estimate into a budget and a pacing rate.
type accessLink struct {
	pacer     pace.Pacer
	pace      units.Rate
	limited   bool
	slow      bool // it is not limited, but a burst could overflow it
	hurried   bool // its frames wait for no company, since repairs and keyframes need the time
	punctual  bool // it is limited, has its line to itself, and is flushed on time
	mute      bool // the client has reported nothing yet, and should have
	unread    bool // the relay is too late to tell whether the client reports
	pauseFrom mono.Time
	startup   startup
	guard     policerGuard

	budget congestion.Budget
	allocate.Result
	shedAt  mono.Time        // when a base layer last had no room
	repairs ratelimit.Bucket // of bytes resent
	lookups ratelimit.Bucket // of packets asked for
	losses  ratelimit.Bucket // of packets lost while TWCC is paused

	estimator congestion.AccessEstimator
	seat      seat
	stream    transport.Stream // nil, or it takes the estimator's place
}

// setBudget precedes an allocation.
func (a *accessLink) setBudget(now mono.Time, unread bool) {
	a.budget, a.unread = a.estimator.Budget(), unread
	if capacity := a.streamCapacity(); capacity != units.Unlimited {
		a.budget = congestion.Budget{Keep: capacity.Times(streamKeep), Raise: capacity.Times(streamRaise)}
	}
	a.mute = now >= a.muteAt() && now.Sub(a.muteAt()) < muteSpan
	if a.mute {
		a.budget = congestion.Budget{Keep: muteRate, Raise: muteRate}
	}
	if a.estimator.Shared() && a.seat.grant.BasesOnly() {
		a.budget.Reserve = 1
	}
}

func (a *accessLink) streamCapacity() units.Rate {
	if a.stream == nil {
		return units.Unlimited
	}
	return cmp.Or(a.stream.Capacity(), units.Unlimited)
}

// follow takes its result.
func (a *accessLink) follow(now mono.Time, r allocate.Result) {
	a.Result = r
	a.estimator.SetDemand(r.Demand)
	if r.Shed {
		a.shedAt = now
	}
	if a.estimator.Shared() {
		a.seat.sharedLink.load, a.seat.load = a.seat.sharedLink.load-a.seat.load+r.SharedLoad, r.SharedLoad
		a.seat.setPace()
	}
	a.guard.observe(now, r.Used)
	if a.guard.left > 0 { // its losses must be reported
		a.pauseFrom = max(a.pauseFrom, now.Add(2*calmInterval))
	}
	a.setPace()
}

// muteAt is when the client must have reported, or mono.Never.
func (a *accessLink) muteAt() mono.Time {
	if a.startup.at == 0 || a.unread || a.estimator.Heard() {
		return mono.Never
	}
	return a.startup.at.Add(reportWait)
}

func (a *accessLink) setPace() {
	open, burst := max(openRate, openFactor*a.Used), openBurst
	if proved := a.estimator.BurstRate(); a.estimator.Fast() {
		open = max(open, fastRate)
	} else if proved != 0 && proved < open {
		open = max(proved, slowFactor*a.Used)
		if proved < slowRate {
			burst = slowBurst
		}
	} else if a.startup.drainAt != 0 && a.startup.drained < drainBytes { // a policer as wide as the pace would lose no tokens
		most := open.Bytes(burst) // longer bursts would hold its neighbours up
		open = max(open, min(proved*3/4, fastRate))
		burst = open.Time(most)
	}
	a.pace = min(a.estimator.PacingRate(), a.streamCapacity())
	a.limited = a.pace < max(open, openRate)
	if a.limited {
		burst = pace.Step
	} else {
		a.pace = open
	}
	a.slow = burst == slowBurst && a.estimator.BurstRate() < slowRate
	if share := max(a.pace/usualSharers, slowFactor*a.Used); share < a.pace && a.estimator.HasNeighbours() && !a.estimator.Fast() {
		a.pace, burst = share, share.Time(a.pace.Bytes(burst))
	}
	if a.stream != nil { // a clog stops nothing that the pacer has passed
		burst = min(burst, a.pace.Time(a.stream.Window()/4))
	}
	a.pacer.SetRate(a.pace, burst, a.estimator.Queue())
	if a.estimator.Shared() { // its frames leave faster, but only in its turn
		a.limited, a.pace = true, min(a.pace, a.Used+a.seat.grant.Pace(1, a.seat.load)/2)
	}
}

// state is what the order of a flush's frames depends on.
func (a *accessLink) state(late bool) allocate.Link {
	link := allocate.Link{Pace: a.pace, Limited: a.limited, Punctual: a.punctual, Guarded: a.guarded(), Late: late, Shared: a.estimator.Shared()}
	if link.Shared {
		link.BasesOnly, link.StagesPlayOn = a.seat.grant.BasesOnly(), !a.seat.grant.Roomy()
	}
	return link
}

func (a *accessLink) thin() bool { return a.limited || a.slow }

// wide reports whether the link has shown room for several times what it carries.
func (a *accessLink) wide() bool {
	return !a.limited && (a.estimator.Fast() || a.estimator.BurstRate() >= max(slowRate, openFactor*a.Used))
}

// basesOnly reports whether others fill the link's queue, or may.
func (a *accessLink) basesOnly() bool { return a.budget.Reserve == 1 }

// lossy reports whether the link is limited and loses packets at random.
func (a *accessLink) lossy() bool {
	return a.limited && a.estimator.Loss() >= faintLoss && (!a.estimator.Shared() || a.estimator.Loss() >= oftenLost)
}

// A busy shard measures a wide link for only measuredSpan of each pauseCycle, and a fast one half as often. That saves most
// of its reports. A queue brings them all back, and so does more than one NACKed packet in each measuredSpan.
const (
	pauseCycle     = time.Second
	measuredSpan   = pauseCycle / 5
	pauseAfterLoss = 3 * time.Second
)

func (sub *Subscriber) mayPauseTWCC(now mono.Time) bool {
	a, phase, cycle := &sub.access, time.Duration(now)+time.Duration(sub.place)*measuredSpan/7, pauseCycle
	fast := a.estimator.Fast()
	if fast {
		cycle *= 2
	}
	return sub.scheduler.cadence.busy && phase%cycle > measuredSpan && now >= a.pauseFrom && (fast || a.wide()) && a.estimator.Calm(now)
}

// noteNACK follows a NACK for one packet.
func (sub *Subscriber) noteNACK(now mono.Time) {
	if !sub.scheduler.cadence.busy || !sub.access.losses.Take(now, measuredSpan, pauseCycle) {
		sub.out.PausesTWCC, sub.access.pauseFrom = false, now.Add(pauseAfterLoss)
	}
}
