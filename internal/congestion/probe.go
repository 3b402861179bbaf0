package congestion

import (
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

const (
	// trainTime is how long a head takes at the rate in question. It is several times a usual
	// jitter, and fits a usual queue.
	trainTime = 30 * time.Millisecond
	// A head aims at headPackets and a tail at tailPackets, within these bounds.
	headPackets   = 12
	tailPackets   = 16
	leastPackets  = 4
	minProbeBytes = 250
	maxProbeBytes = 1200
	maxTrainBytes = 1 << 20
	// A tail lasts tailTime. Packets that leave together leave one hole, so it goes on until it has left in tailParts.
	tailTime  = 20 * time.Millisecond
	tailParts = 8
	// Whatever a viewer reports, its trains take half of its view's rate or leastTrainRate, saved up for trainSavings.
	leastTrainRate = 1000 * units.Kbps
	trainSavings   = 10 * time.Second
)

// prober sends trains of padding, one at a time.
type prober struct {
	dueAt  mono.Time // when the next one starts ahead of its turn, or zero
	waited bool      // it has been put off

	// Of the latest one:
	startAt     mono.Time
	bytes       int           // in each packet
	size        int           // bytes in all
	gap         time.Duration // between the tail's packets
	tail, parts int           // the packets and the parts of the tail that are still to leave
	partAt      mono.Time     // up to when the tail has left
	handedAt    micros        // when the caller was last given packets
	unsent      int           // bytes of those, not yet seen by Sent
	first, end  int64         // the numbers of its head
	last        int64         // zero when no result is awaited
}

func (p *prober) sending() bool { return p.tail > 0 || p.parts > 0 }

func (p *prober) sent(packet *record, index int64) {
	if packet.sent-p.handedAt > millisecond { // the caller has cut the train short
		p.unsent = 0
		return
	}
	if p.last == 0 {
		p.first = index
	}
	if p.handedAt == microsOf(time.Duration(p.startAt)) {
		p.end = index
	}
	packet.probe, p.last = true, index
	p.unsent -= int(packet.bytes)
}

// start plans a train, and returns the packets of its head. A speed of zero gives it no tail.
func (p *prober) start(now mono.Time, head int, speed units.Rate) (packets int) {
	head, tail := min(head, maxTrainBytes), min(speed.Bytes(tailTime), maxTrainBytes)
	*p = prober{startAt: now, partAt: now, bytes: min(max(head/headPackets, minProbeBytes), maxProbeBytes)}
	if speed != 0 {
		p.bytes = min(max(tail/(2*tailPackets), minProbeBytes), maxProbeBytes)
		p.gap, p.tail, p.parts = max(1, speed.Time(p.bytes)), max(tail/p.bytes, tailPackets), tailParts
	}
	packets = max(head/p.bytes, leastPackets)
	p.size = (packets + p.tail) * p.bytes
	return packets
}

// nextPart returns the packets of the tail that are due.
func (p *prober) nextPart(now mono.Time) (packets int) {
	p.partAt = max(p.partAt, now.Add(-max(p.gap, tailTime)))
	packets = min(int(now.Sub(p.partAt)/p.gap), maxTrainBytes/tailParts/p.bytes)
	p.partAt, p.tail, p.parts = p.partAt.Add(time.Duration(packets)*p.gap), p.tail-packets, p.parts-1
	return packets
}

// NextProbe is when to call Probe next, or mono.Never.
func (e *Estimator) NextProbe() mono.Time { return min(e.nextAllowedTrain(), e.nextSounding()) }

// nextAllowedTrain keeps a viewer's trains within their allowance, since its reports say when one is due and how large.
func (e *Estimator) nextAllowedTrain() mono.Time {
	if e.trunk.probedAtStartup || e.prober.sending() {
		return e.nextTrain()
	}
	return max(e.nextTrain(), e.allowedAt.Add(-trainSavings))
}

func (e *Estimator) nextTrain() mono.Time {
	p, doubts := &e.prober, e.search.cause != noDoubt
	switch {
	case e.updated == 0 || !doubts && (e.capacity == 0 || e.demand.Full == 0 && !e.trunk.inUse):
		return mono.Never
	case p.sending():
		return p.partAt.Add(p.gap)
	case p.dueAt != 0:
		return p.dueAt
	case doubts: // the last one was lost, and nothing has followed it
		return p.startAt.Add(searchLimit / 2)
	}
	return p.startAt.Add(e.trainGap())
}

// Probe returns how many packets of padding to send now, and the size of each. They must be the next
// packets given to Sent, back to back, and be spent on the Pacer. The same bytes in smaller packets will do.
func (e *Estimator) Probe(now mono.Time) (packets, bytes int) {
	p := &e.prober
	switch {
	case now < e.NextProbe():
		return 0, 0
	case now < e.nextAllowedTrain():
		e.trunk.largeAt = now
		return 1, maxProbeBytes
	case p.sending():
		packets = p.nextPart(now)
	default:
		// A train that starts behind other packets overflows sooner, so it waits once for them.
		if wait := min(e.queueAhead(now).duration(), trainTime); wait > time.Millisecond && !p.waited && e.search.cause == noDoubt {
			p.dueAt, p.waited = now.Add(wait), true
			return 0, 0
		}
		packets = e.startTrain(now)
	}
	p.handedAt, p.unsent = microsOf(time.Duration(now)), packets*p.bytes-minProbeBytes/2
	return packets, p.bytes
}

// startTrain returns the packets of its head. Trains that come ahead of their turn put the later ones off.
func (e *Estimator) startTrain(now mono.Time) (packets int) {
	head, speed := e.shapeTrain(now)
	if e.Shared() {
		head = min(head, mostSharedHead)
	}
	packets, e.delay.outran = e.prober.start(now, head, speed), false
	cost := max(e.capacity, e.demand.Used, minCapacity).Times(probeShare).Time(e.prober.size)
	e.spendAllowance(now, e.prober.size)
	e.paidAt = min(max(now, e.paidAt), now.Add(maxProbeGap)).Add(min(cost, maxBucketGap))
	return packets
}

func (e *Estimator) spendAllowance(now mono.Time, bytes int) {
	e.allowedAt = max(now, e.allowedAt).Add(max(e.demand.Full/2, leastTrainRate).Time(bytes))
}

// readProbe acts on the latest train, once it has been reported.
func (e *Estimator) readProbe(now mono.Time) {
	p := &e.prober
	if p.last == 0 || p.sending() || p.unsent > 0 || e.history.newest < p.last {
		return
	}
	last := p.last
	p.last = 0
	if p.first < e.history.oldest || p.end < p.first {
		return
	}
	t := e.readTrain(p.first, p.end, last)
	if s := &e.trunk.startupProbe; s.basesUntil == mono.Never && e.history.delivery(p.first, last).loss >= heavyLoss {
		s.dropped = true
	}
	switch {
	case t.shared && !e.trunk.probedAtStartup:
		e.yield(now)
	case e.search.cause != noDoubt:
		e.settle(now, &t)
	case e.capacity != 0:
		e.raise(now, &t)
	}
}
