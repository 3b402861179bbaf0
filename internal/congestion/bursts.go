package congestion

import "trunkline/internal/units"

// ProofBytes is the least size of a burst that says anything of a link.
const ProofBytes = 12 << 10

// bursts times the packets that leave together, as a keyframe's do, in the way that trains are timed.
type bursts struct {
	sent   micros
	bytes  int
	proved units.Rate
}

func (b *bursts) add(packet *record, empty sample) {
	if packet.sent != b.sent {
		b.sent, b.bytes = packet.sent, -int(empty.bytes)
	}
	if b.bytes += int(packet.bytes); b.bytes >= ProofBytes {
		b.proved = max(b.proved, rateOf(b.bytes, int64(max(0, packet.delay()-empty.delay)+arrivalResolution)))
	}
}

// BurstRate is the best rate at which a burst of ordinary packets has crossed the link, or zero
// before the first. Jitter lowers it, so it is a rate to pace by and no reason to shed a layer.
func (e *Estimator) BurstRate() units.Rate { return e.bursts.proved }

// Heard reports whether the far end has reported any arrival.
func (e *Estimator) Heard() bool { return e.updated != 0 }
