package congestion

import (
	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

const (
	// ProofBytes is the least size of a burst that proves a rate by arriving.
	ProofBytes = 12 << 10
	// A full queue has cut a burst off if cutArrivals came, the last after a standingQueue, and cutLosses did not.
	cutArrivals = 3
	cutLosses   = 6
	// A bottleneck that has spaced a burst out becomes the estimate when the traffic takes over a tightFactor-th of it.
	tightFactor = 2
)

// fastSpread is how closely twice that must arrive to show a link of over 100 Mbps.
const fastSpread = 3 * millisecond / 2

// bursts times the packets that leave together, as a keyframe's do, in the way that trains are timed.
type bursts struct {
	sent    micros // of the present burst
	bytes   int
	steps   steps
	losses  int    // since the last arrival
	waited  micros // the last arrival, beyond the baseline
	proved  units.Rate
	proof   proof
	cutRate units.Rate // of the latest that was cut off, until it is acted on
	fast    bool
	spaced  bool   // a bottleneck gave the proved rate
	longest micros // that a bottleneck has spread a burst, until a train overflows its queue
}

// proof is the burst that gave the proved rate.
type proof struct {
	sent, delay micros // of its last arrival
	bytes       int
}

func (b *bursts) add(packet *record, empty sample) {
	if packet.sent != b.sent {
		b.sent, b.bytes, b.steps = packet.sent, -int(empty.bytes), steps{}
	}
	b.steps.add(packet.arrival)
	b.losses, b.waited = 0, max(0, packet.delay()-empty.delay)
	if b.bytes += int(packet.bytes); b.bytes >= ProofBytes {
		b.prove(packet)
	}
}

func (b *bursts) prove(last *record) {
	rate := b.rate()
	b.spaced = b.spaced && rate < b.proved.Times(goodNews)
	if rate > b.proved {
		b.proved, b.proof = rate, proof{last.sent, last.delay(), b.bytes}
	}
	b.fast = b.fast || b.bytes >= 2*ProofBytes && b.steps.spread <= fastSpread
	if b.steps.spaced() && b.proved < rate.Times(goodNews) {
		b.spaced, b.longest = true, max(b.longest, b.steps.spread)
	}
}

// revise times the proof again while the baseline of its time is remembered. A link's first reports
// may hold no packet that found it empty, and then a burst seems to have waited for nothing.
func (b *bursts) revise(now micros, empty sample) {
	if p := &b.proof; p.bytes == 0 || (now-p.sent).duration() > baselineHalf {
		*p = proof{}
	} else {
		b.proved = min(b.proved, rateOf(p.bytes, int64(max(0, p.delay-empty.delay)+arrivalResolution)))
	}
}

// heedBursts takes a bottleneck that bursts have shown for the capacity, once keyframes could overflow it.
// A low rate that may be only jitter is checked.
func (e *Estimator) heedBursts() {
	switch b := &e.bursts; {
	case e.capacity != 0 || b.proved == 0 || b.proved >= tightFactor*e.demand.Used:
	case b.spaced:
		b.spaced = false
		e.lower(e.updated, b.proved)
	case b.proved < thinRate/2:
		e.doubt(e.updated, b.proved, 0)
	}
}

func (b *bursts) rate() units.Rate { return rateOf(b.bytes, int64(b.waited+arrivalResolution)) }

func (b *bursts) lose(packet *record) {
	if packet.sent != b.sent || b.steps.arrivals < cutArrivals || b.waited < standingQueue || b.steps.spread < standingQueue/2 {
		return
	}
	if b.losses++; b.losses == cutLosses {
		b.cutRate = max(b.rate(), b.proved)
	}
}

// BurstRate is the best rate at which a burst of ordinary packets has crossed the link, or zero
// before the first. Jitter lowers it, so it is a rate to pace by and no reason to shed a layer.
func (e *Estimator) BurstRate() units.Rate { return e.bursts.proved }

// Fast reports whether a large burst has arrived all at once. Unlike BurstRate it does not rest on
// send times, which are early when the sender is short of CPU.
func (e *Estimator) Fast() bool { return e.bursts.fast }

// Calm reports whether the link has shown no limit, and lately neither loss nor a queue.
func (e *Estimator) Calm(now mono.Time) bool { return e.capacity == 0 && now >= e.watchUntil }

// Heard reports whether the far end has reported any arrival.
func (e *Estimator) Heard() bool { return e.updated != 0 }
