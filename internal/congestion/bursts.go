package congestion

import "trunkline/internal/units"

// ProofBytes is the least size of a burst that says anything of a link.
const ProofBytes = 12 << 10

// fastSpread is how closely twice that must arrive to show a link of over 100 Mbps.
const fastSpread = 3 * millisecond / 2

// bursts times the packets that leave together, as a keyframe's do, in the way that trains are timed.
type bursts struct {
	sent   micros
	bytes  int
	proved units.Rate
	first  micros // arrival of the present burst
	fast   bool
}

func (b *bursts) add(packet *record, empty sample) {
	if packet.sent != b.sent {
		b.sent, b.bytes, b.first = packet.sent, -int(empty.bytes), packet.arrival
	}
	if b.bytes += int(packet.bytes); b.bytes >= ProofBytes {
		b.proved = max(b.proved, rateOf(b.bytes, int64(max(0, packet.delay()-empty.delay)+arrivalResolution)))
	}
	b.fast = b.fast || b.bytes >= 2*ProofBytes && packet.arrival-b.first <= fastSpread
}

// BurstRate is the best rate at which a burst of ordinary packets has crossed the link, or zero
// before the first. Jitter lowers it, so it is a rate to pace by and no reason to shed a layer.
func (e *Estimator) BurstRate() units.Rate { return e.bursts.proved }

// Fast reports whether a large burst has arrived all at once. Unlike BurstRate it does not rest on
// send times, which are early when the sender is short of CPU.
func (e *Estimator) Fast() bool { return e.bursts.fast }

// Heard reports whether the far end has reported any arrival.
func (e *Estimator) Heard() bool { return e.updated != 0 }
