// Package netem models one direction of a network path. It reads no clock and holds no packets: it
// is told that a packet enters, and says when it leaves. The same seed gives the same answers.
package netem

import (
	"math/rand/v2"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

// ReorderHold is how much longer a reordered packet takes, so that others pass it.
const ReorderHold = 10 * time.Millisecond

// HeaderBytes of IPv4 and UDP go with each packet, and use capacity as on a real path.
const HeaderBytes = 28

// Shape is what a path does to packets. The zero Shape passes them all at once.
type Shape struct {
	Capacity  units.Rate    // zero: no limit
	Queue     time.Duration // a packet that would wait longer for the capacity is dropped
	Policer   units.Size    // unless zero, the capacity is a token bucket this deep, and there is no queue
	Delay     time.Duration
	Jitter    time.Duration // up to this much extra delay, keeping the order
	Loss      float64       // share of packets
	Burst     float64       // mean length of a run of lost packets; 1 or less: independent losses
	Reorder   float64       // share of packets held for ReorderHold
	Duplicate float64       // share of packets delivered twice
	// Outage, unless zero, takes the place of Burst: Loss is then a share of the time, in stretches of this mean length.
	Outage time.Duration
	// About every StallEvery, all packets are held for up to Stall, as on Wi-Fi.
	Stall, StallEvery time.Duration
	Download          bool // a TCP transfer shares the queue
}

// Transparent reports whether s passes every packet at once.
func (s Shape) Transparent() bool {
	s.Queue, s.Policer, s.Burst, s.Outage, s.StallEvery, s.Download = 0, 0, 0, 0, 0, false
	return s == Shape{}
}

// Outcome says whether a packet got through.
type Outcome uint8

// The outcomes.
const (
	Delivered  Outcome = iota
	Lost               // at random, or because the path is cut
	Overflowed         // the queue was full, or the policer had no tokens
)

// Fate is what becomes of one packet.
type Fate struct {
	Outcome Outcome
	At      mono.Time     // when it arrives, if Delivered
	Queued  time.Duration // how long it waited behind others
	Twice   bool          // a duplicate arrives right after it
}

// Link is one direction of a path. One goroutine uses it at a time.
type Link struct {
	shape         Shape
	random        rand.PCG
	busyUntil     mono.Time // when the queue will be empty
	refilled      mono.Time // when the policer's tokens were last counted
	spent         float64   // the bytes that its bucket then lacked
	lastArrival   mono.Time // of the packets that keep their order
	losing        bool      // the last packet was lost
	outage, stall spell
	download      download
}

// NewLink returns an idle link. Links of one run share a seed, and differ in their stream.
func NewLink(shape Shape, seed, stream uint64) *Link {
	link := &Link{shape: shape}
	// Neighbouring seeds are spread apart first, or they would start with similar draws.
	link.random.Seed(seed*0x9e3779b97f4a7c15+stream, stream*0xbf58476d1ce4e5b9+seed)
	return link
}

// Shape returns the present shape.
func (l *Link) Shape() Shape { return l.shape }

// SetShape applies to the packets that enter from now on.
func (l *Link) SetShape(shape Shape) {
	l.shape = shape
	if !shape.Download || shape.Capacity == 0 {
		l.download = download{}
	}
}

// Send decides the fate of a packet with so many bytes of UDP payload that enters at now. A packet
// that is lost has used its share of the capacity; one that overflows has not.
func (l *Link) Send(now mono.Time, bytes int) Fate {
	var fate Fate
	sent := now
	switch {
	case l.shape.Capacity == 0:
	case l.shape.Policer > 0:
		l.refill(now)
		spent := l.spent + float64(bytes+HeaderBytes)
		if spent > float64(l.shape.Policer) {
			return Fate{Outcome: Overflowed}
		}
		l.spent = spent
	default:
		if l.shape.Download {
			l.runDownload(now)
		}
		var ok bool
		fate.Queued, ok = l.enqueue(now, bytes+HeaderBytes)
		if !ok {
			fate.Outcome = Overflowed
			return fate
		}
		sent = l.busyUntil
	}
	l.losing = l.loses(sent)
	if l.losing {
		fate.Outcome = Lost
		return fate
	}
	fate.At = sent.Add(l.shape.Delay)
	if l.shape.Jitter > 0 {
		fate.At = fate.At.Add(time.Duration(l.draw() * float64(l.shape.Jitter)))
	}
	fate.At = l.afterStall(max(fate.At, l.lastArrival))
	l.lastArrival = fate.At
	if l.chance(l.shape.Reorder) {
		fate.At = fate.At.Add(ReorderHold)
	}
	fate.Twice = l.chance(l.shape.Duplicate)
	return fate
}

// enqueue returns how long a packet must wait for the capacity, and false if that is too long.
func (l *Link) enqueue(now mono.Time, bytes int) (queued time.Duration, ok bool) {
	queued = max(0, l.busyUntil.Sub(now))
	if queued > l.shape.Queue {
		return queued, false
	}
	l.busyUntil = now.Add(queued + l.shape.Capacity.Time(bytes))
	return queued, true
}

func (l *Link) loses(sent mono.Time) bool {
	if loss := l.shape.Loss; l.shape.Outage > 0 && loss > 0 && loss < 1 {
		return l.inOutage(sent)
	}
	return l.chance(l.lossChance())
}

// refill adds the tokens earned up to now. A bucket that has shrunk is at worst empty.
func (l *Link) refill(now mono.Time) {
	earned := max(0, now.Sub(l.refilled).Seconds()) * float64(l.shape.Capacity) / 8
	l.spent, l.refilled = max(0, min(l.spent, float64(l.shape.Policer))-earned), max(l.refilled, now)
}

// lossChance is a two-state Gilbert model with the shape's loss and mean burst. Independent losses
// already come in runs of 1/(1-loss), so a shorter burst means independent ones.
func (l *Link) lossChance() float64 {
	loss, burst := l.shape.Loss, l.shape.Burst
	switch {
	case loss == 0 || burst*(1-loss) <= 1:
		return loss
	case l.losing:
		return 1 - 1/burst
	default:
		return loss / (burst * (1 - loss))
	}
}

func (l *Link) chance(share float64) bool { return share > 0 && l.draw() < share }

// draw is uniform in [0, 1).
func (l *Link) draw() float64 { return float64(l.random.Uint64()>>11) / (1 << 53) }
