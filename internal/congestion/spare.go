package congestion

import (
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/congestion/sharedlink"
	"trunkline/internal/sys/mono"
)

// A train would cost the neighbours behind a shared policer their packets for as long as its tail lasts. Bursts cost them
// next to none. The first takes all the saved tokens, so what a second finds is what the line has had to spare since.
const (
	spareGap = 180 * time.Millisecond
	// The first has deepestBurst, and in later probes deeperBy times what that took.
	deeperBy     = 1.25
	deepestBurst = 512 << 10
)

// spareProbe is one burst, or two.
type spareProbe struct {
	depth        int        // bytes
	rate         units.Rate // of the line
	bursts       [2]struct{ first, last int64 }
	count, begun int       // of those
	at, dueAt    mono.Time // of the latest, and of the next
	unsent       int       // bytes of the latest
}

func (p *spareProbe) sent(packet *record, index int64) {
	packet.probe, p.bursts[p.begun-1].last = true, index
	p.unsent -= int(packet.bytes)
}

// ProbeShared plans the bursts that a grant asks for, once all shards have had time to slow down. Measure reports the result.
func (e *AccessEstimator) ProbeShared(now mono.Time, grant *sharedlink.Grant) {
	p := &e.sharing.spare
	*p = spareProbe{depth: p.depth, rate: grant.Rate, count: len(p.bursts), dueAt: now.Add(sharedlink.Tick / 2)}
	if now < e.allowedAt.Add(-trainSavings) {
		p.count = 0
	} else if grant.Presumed {
		p.count = 1
	}
}

// SharedBurst returns the bytes of padding that are due. They must be the next given to Sent, and be spent on no Pacer.
func (e *AccessEstimator) SharedBurst(now mono.Time) int {
	p := &e.sharing.spare
	switch p.unsent = 0; {
	case p.begun == p.count || now < p.dueAt:
		return 0
	case now.Sub(p.dueAt) > spareGap: // its turn has passed
		p.count, p.begun = 0, 0
		return 0
	case p.begun > 0:
		p.unsent = min(p.depth, p.rate.Bytes(spareGap)*3/2)
	case p.depth == 0:
		p.depth, p.unsent = deepestBurst, deepestBurst
	default:
		p.unsent = p.depth
	}
	p.bursts[p.begun].first, p.begun, p.at, p.dueAt = e.history.next, p.begun+1, now, now.Add(spareGap)
	e.spendAllowance(now, p.unsent)
	return p.unsent
}

// readBursts adds what they have shown, once they are reported.
func (e *AccessEstimator) readBursts(signs *sharedlink.Signs) {
	p, h := &e.sharing.spare, &e.history
	if p.count == 0 || p.begun < p.count || h.newest < p.bursts[p.count-1].last {
		return
	}
	drain, fill := p.bursts[0], p.bursts[p.count-1]
	p.count, p.begun = 0, 0
	if drain.first < h.oldest || drain.last < drain.first || fill.last < fill.first {
		return
	}
	took, cut := h.took(drain.first, drain.last), h.delivery(max(drain.first, drain.last-2*cutPackets), drain.last).loss >= nearlyAll
	switch arrivals := e.timeArrivals(drain.first, drain.last); {
	case !cut && p.depth < deepestBurst:
		p.depth = 0
	case !cut || drain == fill && arrivals.span > 2*e.jitter.noise()+leastQueue:
		signs.Spare = units.Unlimited
	case drain == fill:
		signs.Taken = sharedlink.Taken{Bursts: 1, Least: took, Most: took, Sum: took}
	default:
		signs.Spare = max(1, rateOf(h.took(fill.first, fill.last), int64(h.at(fill.first).sent-h.at(drain.last).sent)))
		if p.depth == deepestBurst { // the bucket may not have been full
			p.depth = min(max(int(deeperBy*float64(took))+leastBucket, p.rate.Bytes(spareGap)), deepestBurst)
		}
	}
}

// took is the bytes of a range of packets that have arrived.
func (h *history) took(first, last int64) (bytes int) {
	for i := first; i <= last; i++ {
		if packet := h.at(i); packet.came() {
			bytes += int(packet.bytes)
		}
	}
	return bytes
}
