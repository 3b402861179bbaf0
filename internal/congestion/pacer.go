package congestion

import (
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

const (
	// pacerBurst is how much sending time a Pacer saves up while nothing waits for it.
	pacerBurst = 2 * time.Millisecond
	// For packets that it has held back it saves up more, within these bounds. Without that, a driver
	// that is short of CPU and wakes late would leave the link mostly idle.
	leastCatchUp = 2 * pacerBurst
	mostCatchUp  = 40 * time.Millisecond
	// maxDebt bounds what is owed for packets that did not wait. A link that has no room for a long train drops it.
	maxDebt = 45 * time.Millisecond
)

// Pacer is a token bucket that may go into debt by one send, so that a packet is never too large
// for it. The zero value lets everything through.
type Pacer struct {
	nanosPerByte float64   // zero when unlimited
	paidUntil    mono.Time // when all that was spent has been earned
	spentAt      mono.Time
	backlog      bool
	shortBy      time.Duration // of pacerBurst, before a queue that holds little
	catchUp      time.Duration
	ahead        time.Duration
}

// SetRate sets the rate, which must be positive. A higher one also pays off the debt sooner.
// units.Unlimited ends pacing.
func (p *Pacer) SetRate(rate units.Rate) {
	if rate >= units.Unlimited {
		*p = Pacer{}
		return
	}
	nanosPerByte := 8 * float64(time.Second) / float64(rate)
	if nanosPerByte < p.nanosPerByte && p.paidUntil > p.spentAt {
		p.paidUntil = p.spentAt + mono.Time(float64(p.paidUntil-p.spentAt)*nanosPerByte/p.nanosPerByte)
	}
	p.nanosPerByte = nanosPerByte
}

// SetQueue says how long a queue the link is known to hold. A burst fills half of it at most.
func (p *Pacer) SetQueue(holds time.Duration) {
	p.catchUp = min(holds/2, mostCatchUp)
	p.shortBy = min(max(0, pacerBurst-holds/2), pacerBurst*3/4)
}

// SetAhead says how long before Next the caller sends, so that it is held to the rate all the same.
func (p *Pacer) SetAhead(ahead time.Duration) { p.ahead = ahead }

// Ready reports whether a packet may leave now.
func (p *Pacer) Ready(now mono.Time) bool { return p.paidUntil <= now }

// SetBacklog says whether packets are left waiting after a round of sending.
func (p *Pacer) SetBacklog(backlog bool) { p.backlog = backlog }

// Next is the instant from which Ready is true.
func (p *Pacer) Next() mono.Time { return p.paidUntil }

// Spend records bytes that left, whether or not the Pacer was ready.
func (p *Pacer) Spend(now mono.Time, bytes int) {
	if p.nanosPerByte != 0 {
		saved, cost := pacerBurst-p.shortBy, mono.Time(float64(bytes)*p.nanosPerByte)
		p.spentAt = now
		if p.backlog {
			saved = max(leastCatchUp, p.catchUp)
		}
		p.paidUntil = max(p.paidUntil, now.Add(-saved)) + cost
		p.paidUntil = min(p.paidUntil, now.Add(max(maxDebt, p.ahead))+cost)
	}
}

// SendBy is when a backlog must be served, or the Pacer will soon have saved up all that it may and leave the link idle.
// It is mono.Never with no backlog.
func (p *Pacer) SendBy() mono.Time {
	if !p.backlog || p.nanosPerByte == 0 {
		return mono.Never
	}
	return p.paidUntil.Add(max(leastCatchUp, p.catchUp) * 3 / 4)
}
