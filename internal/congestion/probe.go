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
	tail := min(speed.Bytes(tailTime), maxTrainBytes)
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

// nextTrain is when a train or its next part is due, or mono.Never. A link that is not wanted gets none but for a doubt.
func (e *estimator) nextTrain(wanted bool) mono.Time {
	switch p := &e.prober; {
	case e.updated == 0 || !e.InDoubt() && (e.capacity == 0 || !wanted):
		return mono.Never
	case p.sending():
		return p.partAt.Add(p.gap)
	case p.dueAt != 0 && (e.InDoubt() || e.vital || !e.bucket.policer() || e.demand.Full > e.capacity.Times(raiseShare)): // a train costs a policer's media, so it needs a reason
		return p.dueAt
	case e.InDoubt(): // the last one was lost, and nothing has followed it
		return p.startAt.Add(searchLimit / 2)
	}
	return e.prober.startAt.Add(e.trainGap())
}

// probe returns the packets that are due, and the size of each. Trains that come ahead of their turn put the later ones off.
func (e *estimator) probe(now mono.Time, mostHead int) (packets, bytes int) {
	p := &e.prober
	if p.sending() {
		packets = p.nextPart(now)
	} else if wait := min(e.queueAhead(now).duration(), trainTime); wait > time.Millisecond && !p.waited && !e.InDoubt() {
		p.dueAt, p.waited = now.Add(wait), true // one that starts behind other packets overflows sooner
		return 0, 0
	} else {
		head, speed := e.shapeTrain(now)
		packets, e.delay.outran = p.start(now, min(head, mostHead), speed), false
		cost := max(e.capacity, e.demand.Used, minCapacity).Times(probeShare).Time(p.size)
		e.paidAt = min(max(now, e.paidAt), now.Add(maxProbeGap)).Add(min(cost, maxBucketGap))
	}
	p.handedAt, p.unsent = microsOf(time.Duration(now)), packets*p.bytes-minProbeBytes/2
	return packets, p.bytes
}

// readProbe acts on the latest train and returns it, once it has been reported. Else that is zero.
func (e *estimator) readProbe(now mono.Time) (t train) {
	p := &e.prober
	e.expireSearch(now)
	if p.last == 0 || p.sending() || p.unsent > 0 || e.history.newest < p.last {
		return t
	}
	last := p.last
	p.last = 0
	if p.first < e.history.oldest || p.end < p.first {
		return t
	}
	t = e.readTrain(p.first, p.end, last)
	if e.InDoubt() {
		e.settle(now, &t)
	} else if e.capacity != 0 {
		e.raise(now, &t)
	}
	return t
}
