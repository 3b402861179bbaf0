package congestion

import (
	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

const (
	// ProofBytes is the least size of a burst that proves a rate by arriving.
	ProofBytes = 12 << 10
	// fastSpan is how closely twice that must arrive to show a link of over fastLink.
	fastSpan = 3 * millisecond / 2
	fastLink = 100 * units.Mbps
)

// bursts reads the packets that leave together, as a keyframe's do, as a train that costs nothing.
type bursts struct {
	at          micros // when the present one left
	from        int64
	bytes       int
	first, last int64 // of the one that awaits its report; last is zero if none does

	proved units.Rate
	spread bool // a queue gave that rate
	fast   bool
}

func (b *bursts) sent(packet *record, index int64) {
	if packet.sent != b.at {
		b.at, b.from, b.bytes = packet.sent, index, 0
	}
	b.bytes += int(packet.bytes)
	if b.bytes >= ProofBytes && !b.fast && (b.last == 0 || b.first == b.from) {
		b.first, b.last = b.from, index
	}
}

func (b *bursts) prove(t *train) {
	if t.outcome == spread {
		b.proved, b.spread = max(t.least, min(b.proved, t.most)), true
	} else if t.least > b.proved {
		b.proved, b.spread = t.least, b.spread && t.least < b.proved.Times(1/apart)
	}
}

// readBurst reads the burst that awaits its report. One that a queue has long been spreading out is read before its end.
func (e *AccessEstimator) readBurst(now mono.Time) {
	b, h := &e.bursts, &e.history
	b.fast = e.Fast()
	last := min(b.last, h.newest)
	if last <= b.first {
		return
	}
	if b.first >= h.oldest {
		t := e.readTrain(b.first, last, last)
		if last < b.last && t.span < deepQueue {
			return
		}
		switch cutOff := last-b.first >= lossRuns && h.delivery(last-lossRuns+1, last).loss == 1; {
		case t.outcome == spread || t.took >= ProofBytes && !cutOff:
			b.prove(&t)
			e.holds, b.fast = max(e.holds, t.waited), t.took >= 2*ProofBytes && t.span <= fastSpan
		case cutOff && b.proved == 0 && e.capacity == 0 && e.search.cause == noDoubt:
			// A queue may have overflowed, whose spacing a pause has hidden. Nothing else is known of the link yet.
			guess := max(e.demand.Used, holdRate)
			e.doubtLosses(now, guess, guess/2)
		}
	}
	b.last = 0
	e.onBursts(now)
}

// onBursts takes a bottleneck that bursts have shown for the capacity, once keyframes could overflow it.
func (e *AccessEstimator) onBursts(now mono.Time) {
	if b := &e.bursts; b.spread && e.capacity == 0 && b.proved < e.needed() {
		b.spread = false
		e.setCapacity(now, b.proved)
		e.guessed, e.prober = true, prober{dueAt: now.Add(leastProbeGap)}
	}
}

// BurstRate is the best rate at which a burst of ordinary packets has crossed the link, or zero
// before the first. Jitter lowers it, so it is a rate to pace by and no reason to shed a layer.
func (e *AccessEstimator) BurstRate() units.Rate { return e.bursts.proved }

// Fast reports whether a large burst has arrived all at once. Unlike BurstRate it does not rest on
// send times, which are early when the sender is short of CPU.
func (e *AccessEstimator) Fast() bool { return e.bursts.fast && e.capacity == 0 }

// Bottleneck reports whether a queue has spread bursts out to less than lowBandwidthRate, or evenly.
func (e *AccessEstimator) Bottleneck() bool {
	return e.bursts.spread && e.bursts.proved < lowBandwidthRate || e.spacing.even() && e.bursts.proved < fastLink
}
