package congestion

import (
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

// A policer lets anything through while it has tokens, and a shallow queue holds too little of a burst to time it.
// Both are a bucket that drops what it has no room for. A train for such a link has a head, which leaves at once
// and fills the bucket, and a tail that comes faster than the estimate. What gets through of the tail is the capacity.
const (
	// A head is headRoom times the room that the bucket can have, if it empties roomDoubt times as fast as is thought.
	headRoom  = 1.5
	roomDoubt = 1.1
	leastHead = 4
	// maxBucket is the most bytes in a head or a tail.
	maxBucket = 1 << 20
	// A tail lasts trainTime at twice the estimate, and has tailPackets or more. One that gets through is followed at
	// once by a longer head and a faster tail. After clearTails of them, and all the room there can be, the bucket is gone.
	tailPackets = 12
	clearTails  = 3
	// One of over denseTail bytes is as exact in two thirds of the time.
	denseTail = 64 * maxProbeBytes
	// A driver that wakes late still sends a tail in tailParts, since packets that leave together leave one hole.
	tailParts = 5
	// Such trains are bucketGap apart, and more for a head that would take over headShare of the link, up to maxBucketGap.
	bucketGap    = 2500 * time.Millisecond
	headShare    = 0.15
	maxBucketGap = 20 * time.Second
	// While a base layer is shed they are closer. A policer then has few tokens to spare, so they cost it little.
	shedPolicerGap = time.Second
	shedBucketGap  = 2 * time.Second
)

// bucket follows the room that a link can have for a burst. The zero value is a link that is not known to be a bucket.
type bucket struct {
	rate    units.Rate
	room    int // bytes, at the instant below, were there no limit to its depth
	at      micros
	fullAt  int64 // the last packet that it had no room for
	depth   int   // the most room that the next head allows for
	policer bool  // a head has got through it on saved tokens
	small   bool  // a head has shown that it holds less than an ordinary train
	passed  int   // tails in a row that got through
}

// openBucket is one with all its room.
func openBucket(now mono.Time, rate units.Rate, depth int) bucket {
	return bucket{rate: rate, room: depth, depth: depth, at: microsOf(time.Duration(now))}
}

func (b *bucket) known() bool { return b.rate != 0 }

// spend takes a packet that is sent.
func (b *bucket) spend(packet *record) {
	b.room, b.at = max(0, b.roomAt(packet.sent)-int(packet.bytes)), packet.sent
}

func (b *bucket) roomAt(now micros) int {
	return min(b.room+b.rate.Times(roomDoubt).Bytes(max(0, now-b.at).duration()), maxBucket)
}

// fill says that a bucket of some rate and depth had no room for a packet.
func (b *bucket) fill(h *history, index int64, rate units.Rate, depth int) {
	index = max(index, h.oldest)
	*b = bucket{rate: max(rate, minCapacity), at: h.at(index).sent, fullAt: index, depth: depth}
	for i := index + 1; i < h.next; i++ {
		b.spend(h.at(i))
	}
}

// plan shapes the next train.
func (b *bucket) plan(now mono.Time) prober {
	room, speed := b.roomAt(microsOf(time.Duration(now))), b.rate<<min(b.passed+1, clearTails)
	tail := min(speed.Bytes(trainTime), max(speed.Bytes(trainTime*2/3), denseTail), maxBucket)
	bytes := min(max(tail/(3*tailPackets), minProbeBytes), maxProbeBytes)
	head := max(min(int(headRoom*float64(min(room, b.depth))), maxBucket)/bytes+1, leastHead)
	return prober{startAt: now, bytes: bytes, head: head, room: room, packets: head + max(tail/bytes, tailPackets), gap: max(1, speed.Time(bytes))}
}

// takeForBucket measures the link as a bucket from now on. It has just had no room for a packet.
func (e *Estimator) takeForBucket(fullAt int64) {
	e.bucket.fill(&e.history, fullAt, e.capacity, e.capacity.Bytes(trainTime))
	e.holds, e.bursts.longest = 0, 0
}

// Bucket is the capacity of a link that drops what it has no room for and shows no queue, or else zero.
func (e *Estimator) Bucket() units.Rate {
	switch c := &e.check; {
	case c.cause != noDoubt && !c.before.known():
		if c.policed {
			return c.proved
		}
	case e.bucket.known():
		return e.capacity
	}
	return 0
}

func (e *Estimator) readBucketTrain(now mono.Time, first, last int64) {
	h, end := &e.history, first
	for end < last && h.at(end+1).probe && h.at(end+1).sent == h.at(first).sent {
		end++
	}
	train := bucketTrain{
		head:   h.train(first, end, e.baseline.sample, e.settledRate()),
		tail:   h.tail(end, last, e.calmLoss, e.baseline.delay),
		proved: h.timeTrain(first, last, e.baseline.sample).proved,
	}
	e.crowd.observeTrain(now, &train.head, e.capacity)
	if e.check.cause != noDoubt {
		e.settleCheck(now, &train)
	} else if e.bucket.known() {
		e.followBucket(now, &train)
	}
}

// followBucket moves the estimate of a link that is known to be a bucket.
func (e *Estimator) followBucket(now mono.Time, train *bucketTrain) {
	p, b, tail := &e.prober, &e.bucket, &train.tail
	if tail.overflowed() && (train.head.refused || tail.loss >= nearlyAll) {
		if train.rate() > e.capacity.Times(goodNews) {
			p.soonAt, e.raisedAt = now, p.first
		}
		e.capacity = min(max(e.capacity, train.rate()), max(tail.most, e.capacity.Times(leastFall)))
	}
	switch {
	case train.queued(max(e.capacity, tail.most)):
		*b, e.holds = bucket{}, max(train.head.waited, tail.waited)
	case tail.overflowed() && train.head.refused:
		b.fill(&e.history, tail.last, e.capacity, max(train.head.bytes, p.bytes))
		b.small, b.policer = train.small(p.room), train.policed()
	case tail.overflowed():
		b.fill(&e.history, tail.last, e.capacity, p.size())
		b.policer = train.policed()
	case !tail.passed():
		p.soonAt = now.Add(bucketGap / 2)
	default:
		b.depth, b.passed, p.soonAt = 2*p.size(), min(b.passed+1, clearTails), now
		if b.small || b.passed == clearTails && p.head*p.bytes >= p.room {
			*b = bucket{}
		} else if b.passed == clearTails-1 { // an estimate that is low has missed some of the room
			b.room, b.depth = max(b.room, usualBucket), max(b.depth, usualBucket)
		}
	}
}
