package congestion

import (
	"cmp"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

// A link takes a time over each packet that is in proportion to its size. That time runs from the arrival
// before it, or from when it would have come had it no size. So a link that is slower than is thought shows
// itself before a queue stands, even under a light load. Jitter hides that in one packet, but not in their sum.
const (
	// In units of the noise: the most that one packet counts for or against, and the sum that is a sign.
	mostExcess = 3
	sureExcess = 5
	// slowFor is how long the sum must have stayed above zero.
	slowFor = 200 * millisecond
	// Keyframes seldom overflow a trunk of lowBandwidthRate, or a lightly loaded link of a quarter of that.
	lowBandwidthRate = 20 * units.Mbps
)

// delay is a CUSUM test of whether packets take longer than a rate explains.
type delay struct {
	perKilobyte micros // at that rate
	last        micros // the latest arrival
	excess      micros
	since       micros // when excess left zero, on the far clock
	took        tally  // the packets since then
	outran      bool   // since the latest train, a packet has taken a small part of its time
}

func (d *delay) time(bytes uint16) micros { return d.perKilobyte * micros(bytes) >> 10 }

func (d *delay) restart() { d.excess, d.took = 0, tally{} }

// timePacket takes what meter.arrive has returned.
func (e *estimator) timePacket(packet *record, follows bool) {
	if packet == nil || packet.fate != arrived || e.updated == 0 {
		return
	}
	d, noise := &e.delay, e.jitter.noise()
	gap, own := packet.arrival-d.last, d.time(packet.bytes)
	d.last = packet.arrival
	e.jitter.add(packet, own, e.queue.drain == 0 && d.excess < 2*noise)
	if !follows || packet.bytes <= smallPacket || e.jitter.samples < jitterMemory/4 {
		return
	}
	took := min(gap, packet.delay()-e.baseline.delay-e.jitter.mean)
	excess := took - own - own/32
	if took < gap { // the errors of packets in a row cancel out, and that of the first does not
		excess -= (noise + own) / 4
		d.outran = d.outran || 4*(max(0, took)+noise) < own-d.time(e.baseline.bytes)
	}
	d.took.add(packet.bytes, min(took, longestPacket))
	if d.excess == 0 {
		d.since = packet.arrival - max(0, min(took, longestPacket))
	}
	d.excess = min(d.excess+min(max(excess, -mostExcess*noise), mostExcess*noise), 2*sureExcess*noise)
	if d.excess <= 0 {
		d.restart()
	}
}

// needed is the rate below which a link's slowness matters.
func (e *estimator) needed() units.Rate { return cmp.Or(e.capacity, e.roomy()) }

// roomy is a rate that the load seldom overflows.
func (e *estimator) roomy() units.Rate { return max(e.ample, lowBandwidthRate/4) }

// onDelay doubts a link whose packets have been slow for long enough.
func (e *estimator) onDelay(now mono.Time) {
	d := &e.delay
	d.perKilobyte = microsOf(e.needed().Time(1 << 10))
	if d.excess < sureExcess*e.jitter.noise() || d.last-d.since < slowFor || !e.mayDoubt(now) {
		return
	}
	slowest := e.needed()
	if e.HasNeighbours() { // they slow its packets too, and its pace leaves them room
		slowest = min(slowest, e.roomy())
	}
	if guess := max(d.took.rate(), minCapacity); guess < slowest && !e.download.sure {
		guess = max(guess, e.history.window().delivered.rate())
		e.doubt(now, search{cause: slowPackets, guess: guess, pace: guess})
	}
	d.restart()
}
