package congestion

import (
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

const (
	// usualBucket is the depth, in bytes, up to which a policer is looked for before it has dropped anything.
	usualBucket = 288 << 10
	// A policer is gone when clearTails in a row have got through, each twice as fast as the last.
	clearTails = 3
	// No queue lets a head through tokensFaster than its tail.
	tokensFaster = 4
)

// bucket is a link that drops what it has no room for, and shows no queue to time: a policer, or a shallow queue.
// A policer lets anything through on the tokens that it has saved, so a train's head must first use them up.
type bucket struct {
	known bool
	// presumed says that it has dropped nothing yet. Its signs may have been the bursts of neighbours on one line.
	presumed bool
	small    bool      // it is a shallow queue
	tokens   bool      // a train has surely crossed on a policer's
	depth    int       // the bytes that it is known to take at once
	fullAt   mono.Time // when it last had no room
	spent    int       // bytes sent since
	passed   int       // tails in a row that got through
}

func (b *bucket) policer() bool { return b.known && !b.small }

// shape gives the bytes of the next train's head, and the speed of its tail.
func (b *bucket) shape(now mono.Time, capacity units.Rate) (head int, speed units.Rate) {
	earned := capacity.Times(1 / apart).Bytes(min(now.Sub(b.fullAt), maxBucketGap))
	head = min(earned<<b.passed-b.spent, b.depth<<b.passed) * 3 / 2
	if b.passed == clearTails-1 {
		head = max(head, usualBucket, earned-b.spent)
	}
	return max(head, capacity.Bytes(trainTime)), capacity << (b.passed + 1)
}

// learnQueue takes from a train that has met the link's limit what kind of limit it is.
func (e *estimator) learnQueue(now mono.Time, t *train) {
	b, h := &e.bucket, &e.history
	e.guessed = e.guessed && t.outcome == spread && t.waited < deepQueue
	if t.outcome == overflowed || t.cut {
		e.holds = 0
	}
	e.holds = max(e.holds, t.waited)
	if t.outcome == spread || e.holds.duration() >= trainTime {
		*b = bucket{}
		return
	}
	switch {
	case !t.cut:
		b.depth, b.small = 2*t.took, false
	case t.waited > 2*e.jitter.noise():
		b.depth, b.small = t.took, true
	default:
		b.depth, b.small = max(b.depth, t.took, e.capacity.Bytes(trainTime/2)), b.small && t.waited > 0
	}
	b.known, b.presumed, b.passed, b.spent = true, false, 0, 0
	b.tokens = b.tokens || t.cut && t.proved > tokensFaster*t.most
	b.fullAt = now.Add((h.at(t.last).sent - microsOf(time.Duration(now))).duration())
	for i := t.last + 1; i < h.next; i++ {
		b.spent += int(h.at(i).bytes)
	}
}
