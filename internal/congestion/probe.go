package congestion

import (
	"time"

	"trunkline/internal/mono"
	"trunkline/internal/units"
)

const (
	// trainTime is how long a train takes at the estimated capacity. It is several times a usual
	// jitter, and fits a usual queue.
	trainTime = 30 * time.Millisecond
	// A train aims at trainPackets packets, within these bounds.
	trainPackets    = 12
	minTrainPackets = 4
	maxTrainPackets = 128
	minProbeBytes   = 250
	maxProbeBytes   = 1200

	// probeShare of the link is spent on trains while a layer is lowered, and idleProbeShare of the
	// traffic while none is.
	probeShare     = 0.03
	idleProbeShare = 0.01
	// The time between trains stays within these, whatever it costs.
	maxProbeGap     = 1500 * time.Millisecond
	maxIdleProbeGap = 10 * time.Second
	// firstProbeGap lets the queue empty after the estimate has fallen.
	firstProbeGap = 500 * time.Millisecond
	// A train that proves this much more than the estimate is followed by another at once.
	goodNews = 1.2

	// A link is unconstrained again when it has proved releaseFactor times all that is wanted of it,
	// and at least releaseRate.
	releaseFactor = 8
	releaseRate   = 30 * units.Mbps
)

// prober sends trains of padding, one at a time, on a link that is constrained.
type prober struct {
	lastAt      mono.Time // when the last train left
	soonAt      mono.Time // when the next one leaves ahead of its turn, or zero
	unsent      int
	first, last int64 // packets of the train that is on its way; last is zero without one
}

func (p *prober) restart(now mono.Time) { *p = prober{soonAt: now.Add(firstProbeGap)} }

func (p *prober) sent(packet *record, index int64) {
	if p.last == 0 {
		p.first = index
	} else if microsOf(time.Duration(p.lastAt))-packet.sent < -millisecond {
		p.unsent = 0 // the caller has cut the train short
		return
	}
	packet.probe, p.last = true, index
	p.unsent--
}

// train is the shape of the next one.
func (e *Estimator) train() (packets, bytes int) {
	total := e.capacity.Bytes(trainTime)
	bytes = min(max(total/trainPackets, minProbeBytes), maxProbeBytes)
	return min(max(total/bytes, minTrainPackets), maxTrainPackets), bytes
}

// NextProbe is when to call Probe next, or mono.Never.
func (e *Estimator) NextProbe() mono.Time {
	switch {
	case e.capacity == 0 || e.drain > 0 || e.demand.Full == 0:
		return mono.Never
	case e.prober.soonAt != 0:
		return e.prober.soonAt
	}
	packets, bytes := e.train()
	if e.demand.Next == 0 {
		return e.prober.lastAt.Add(min(max(e.demand.Used.Times(idleProbeShare), 1).Time(packets*bytes), maxIdleProbeGap))
	}
	return e.prober.lastAt.Add(min(max(e.capacity.Times(probeShare).Time(packets*bytes), firstProbeGap), maxProbeGap))
}

// Probe returns how many packets of padding to send now, and the size of each. They must be the next
// packets given to Sent, back to back, and be spent on the Pacer. A train proves the most when it
// waits for the Pacer to be ready.
func (e *Estimator) Probe(now mono.Time) (packets, bytes int) {
	if now < e.NextProbe() {
		return 0, 0
	}
	packets, bytes = e.train()
	e.prober = prober{lastAt: now, unsent: packets}
	return packets, bytes
}

// readProbe raises the estimate to what the last train has proved, once it has been reported.
func (e *Estimator) readProbe(now mono.Time) {
	p := &e.prober
	if p.last == 0 || p.unsent > 0 || e.history.newest < p.last {
		return
	}
	proved, share := e.history.proved(p.first, p.last, e.baseline.least)
	p.last = 0
	if proved <= e.capacity {
		return
	}
	if proved > e.capacity.Times(goodNews) {
		p.soonAt, e.raisedAt = now, p.first
	}
	e.capacity = proved
	if proved >= max(releaseFactor*e.demand.Full, releaseRate) && share > 1-heavyLoss {
		e.capacity = 0
	}
}

// proved is the least capacity that can have carried a train, and the share of it that arrived.
// The time counts from when its first packet would have arrived over an empty link, not from when it
// did. So jitter, pauses and queues, which can squeeze a train together, only ever lower the result.
func (h *history) proved(first, last int64, base micros) (rate units.Rate, share float64) {
	const resolution = 250 // of arrival times
	if first < h.oldest {
		return 0, 0
	}
	start, count, bytes := h.at(first).sent+base, 0, 0
	latest := micros(0)
	for i := first; i <= last; i++ {
		if packet := h.at(i); packet.fate == arrived {
			latest = max(latest, packet.arrival-start)
			if count++; count > 1 {
				bytes += int(packet.bytes)
				rate = max(rate, rateOf(bytes, int64(latest+resolution)))
			}
		}
	}
	return rate, float64(count) / float64(last-first+1)
}
