package subscribe

import (
	"time"

	"trunkline/internal/base/ratelimit"
	"trunkline/internal/base/units"
	"trunkline/internal/congestion"
	"trunkline/internal/sys/mono"
)

const (
	// A last mile that has shown no limit is still paced, at this rate or at several times what it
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
	// A client that reports nothing for muteAfter may lack its keys, because media has crowded out
	// the end of the handshake. It gets muteRate for muteSpan.
	muteAfter = 450 * time.Millisecond
	muteSpan  = 3 * time.Second
	muteRate  = 700 * units.Kbps
	// paceStep is the least time between two sends to a client that is being paced, and so also
	// how much sending time each may use.
	paceStep = 4 * time.Millisecond
	// faintLoss is the least loss that is worth a packet of padding after each base frame.
	faintLoss = 0.001
	// Resends may use this share of what the last mile carries, and at least leastRepairRate.
	repairShare     = 0.4
	leastRepairRate = 200 * units.Kbps
	repairBurst     = 500 * time.Millisecond
	// Beside a download a third of the base packets can be lost, and as many of their resends.
	baseRepairShare = 1.0
)

// lastMile is the path to one viewer.
type lastMile struct {
	pacer congestion.Pacer
	// burst is how far the pacer may run into debt.
	burst     time.Duration
	hurried   bool // its frames wait for no company, since repairs and keyframes need the time
	limited   bool
	mute      bool // the client has reported nothing yet, and should have
	unread    bool // the relay is too late to tell whether the client reports
	restFrom  mono.Time
	owed      []owedResend
	opening   opening
	rehearsal rehearsal
	survey    survey
	large     firstLarge

	budget  congestion.Budget
	used    units.Rate
	shedAt  mono.Time // when a base layer last had no room
	trial   trial
	pace    units.Rate
	repairs ratelimit.Bucket // of bytes resent
	lookups ratelimit.Bucket // of packets asked for
	losses  ratelimit.Bucket // of packets lost while it rests

	estimator congestion.Estimator
	line      lineSeat
}

func (m *lastMile) allocate(now mono.Time, wants []congestion.Want) {
	m.budget = m.estimator.Budget()
	m.mute = now >= m.muteAt() && now.Sub(m.muteAt()) < muteSpan
	if m.mute {
		m.budget = congestion.Budget{Keep: muteRate, Raise: muteRate}
	}
	if m.estimator.Shared() && m.line.grant.BasesOnly() {
		m.budget.Reserve = 1
	}
	demand := congestion.Allocate(m.budget, congestion.LastMile, wants)
	m.estimator.SetDemand(demand)
	m.used = demand.Used
	if demand.ShedBase {
		m.shedAt = now
	}
	m.trial.observe(now, m.used)
	if m.trial.left > 0 { // its losses must be reported
		m.restFrom = max(m.restFrom, now.Add(2*calmInterval))
	}
	m.setPace()
}

// muteAt is when the client must have reported, or mono.Never.
func (m *lastMile) muteAt() mono.Time {
	if m.rehearsal.ends == 0 || m.unread || m.estimator.Heard() {
		return mono.Never
	}
	return m.rehearsal.ends.Add(muteAfter - rehearsalSpan)
}

func (m *lastMile) setPace() {
	open, burst := max(openRate, openFactor*m.used), openBurst
	if proved := m.estimator.BurstRate(); m.estimator.Fast() {
		open = max(open, fastRate)
	} else if proved != 0 && proved < open {
		open = max(proved, slowFactor*m.used)
		if proved < slowRate {
			burst = slowBurst
		}
	}
	m.pace, m.burst = m.estimator.PacingRate(), paceStep
	m.limited = m.pace < max(open, openRate)
	if !m.limited {
		m.pace, m.burst = open, burst
	}
	m.pacer.SetRate(m.pace)
	m.pacer.SetQueue(m.estimator.Queue())
	if m.estimator.Shared() { // its frames leave faster, but only in its turn
		m.limited, m.pace = true, min(m.pace, m.used+m.line.grant.Pace(1, m.line.load)/2)
	}
}

// clear reports whether a packet may leave now.
func (m *lastMile) clear(now mono.Time) bool {
	return m.pacer.Ready(now.Add(m.burst)) && !m.awaitsProof(now)
}

// nextClear is when to go on after clear has said no.
func (m *lastMile) nextClear(now mono.Time) mono.Time {
	return max(m.pacer.Next().Add(-m.burst), now.Add(paceStep))
}

// thin reports whether the last mile is limited, or so slow that a burst could overflow it.
func (m *lastMile) thin() bool { return m.limited || m.burst == slowBurst }

// basesOnly reports whether others fill the last mile's queue, or may.
func (m *lastMile) basesOnly() bool { return m.budget.Reserve == 1 }

// lossy reports whether the last mile is thin and loses packets at random.
func (m *lastMile) lossy() bool {
	return m.limited && m.estimator.Loss() >= faintLoss && (!m.estimator.Shared() || m.estimator.Loss() >= oftenLost)
}

// spare is the rate at which a replay catches up.
func (m *lastMile) spare() units.Rate { return max(m.pace-m.used, m.pace/10, units.Kbps) }

// mayRepair spends the allowance for resending so many bytes, if there is any.
func (m *lastMile) mayRepair(now mono.Time, bytes int) bool {
	share := repairShare
	if m.basesOnly() {
		share = baseRepairShare
	}
	return m.repairs.Take(now, max(m.used.Times(share), leastRepairRate).Time(bytes), repairBurst)
}
