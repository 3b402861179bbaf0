package congestion

import (
	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

// Where jitter or a queue hides how long a link takes over any one large packet, it still shows in their sum.
// A packet's time runs from the arrival before it, or from when a small packet sent with it would have come.
const (
	// Small packets that found the link empty give the mean jitter, over about jitterMemory of them.
	jitterMemory = 16
	// leastNoise is added to that, for the clocks and timers on the way.
	leastNoise = 600
	// In units of that noise: what a packet may take beyond the estimate's time for nothing, the most that one
	// counts for or against, and the sum that is a sign.
	dragSlack = 0.25
	mostDrag  = 1.0
	sureDrag  = 5.0
)

// drag is a CUSUM test of whether large packets take longer than the estimate explains.
type drag struct {
	jitter  micros
	samples micros // that jitter is the mean of
	last    record // the arrival before
	sum     float64
	since   micros // when sum was last zero
	took    tally  // the large packets since then
}

// add takes a packet that has arrived in order.
func (d *drag) add(packet *record, empty sample, capacity units.Rate) {
	before, unhindered := d.last.arrival, packet.sent+empty.delay
	if d.last = *packet; packet.bytes <= smallPacket && before-unhindered < 0 {
		d.samples = min(d.samples+1, jitterMemory)
		d.jitter += (min(max(0, packet.delay()-empty.delay), mostJitter) - d.jitter) / d.samples
	}
	if packet.bytes < largePacket || d.samples < jitterMemory {
		return
	}
	took := min(packet.arrival-before, packet.arrival-unhindered-d.jitter)
	excess := float64(took-microsOf(capacity.Time(int(packet.bytes)))) / float64(d.jitter+leastNoise)
	d.took.add(packet.bytes, min(took, longestPacket))
	if d.sum += min(max(excess-dragSlack, -mostDrag), mostDrag); d.sum <= 0 {
		d.restart()
	}
}

func (d *drag) restart() { d.sum, d.since, d.took = 0, d.last.sent, tally{} }

// heedDrag orders a train if large packets have dragged for long enough.
func (e *Estimator) heedDrag(now mono.Time) {
	d := &e.drag
	if d.sum < sureDrag || d.last.sent-d.since < slowFor {
		return
	}
	if rate := d.took.rate(); rate < min(thinRate, e.settledRate().Times(badNews)) {
		e.doubt(now, rate, 0)
	}
	d.restart()
}
