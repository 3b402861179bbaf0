package subscribe

import (
	"math/rand/v2"
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/base/ratelimit"
	"trunkline/internal/edge/allocate"
	"trunkline/internal/edge/fanout"
	"trunkline/internal/edge/pace"
	"trunkline/internal/edge/rewrite"
	"trunkline/internal/edge/shedding"
	"trunkline/internal/edge/transport"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/preload"
)

// pollBatch is how many viewers one Poll serves. Between batches the driver reads its clock and its
// socket, so that a long fan-out neither skews send times nor keeps a sender waiting.
const pollBatch = 24

// preloadBatch is how many viewers' state is read together.
const preloadBatch = 8

// Scheduler decides when each of a shard's subscribers is flushed, and how much they may be sent for the CPU that there is.
type Scheduler struct {
	request  func(feed.Request)
	random   *rand.Rand
	epoch    rewrite.Epoch
	cadence  cadence
	share    shedding.Share
	shed     shedding.Step // of share
	affordAt mono.Time     // see TellLinks
	higherAt mono.Time     // it last sent a higher layer of a source that has a base layer

	// subscribers and wakes are indexed by a client's place. A frame marks its viewers in wakes alone,
	// which is dense, and Poll scans it: there is no timer for each client.
	subscribers []*Subscriber
	wakes       []mono.Time
	flushedAt   []mono.Time
	sendBy      []mono.Time // of its pacer, after its last flush
	skews       []skew
	vacant      []int32
	cursor      int
	due         [pollBatch]int32
	flushed     []int32 // by the last Poll

	// HurriedUntil is the end of the last change of speaker that concerned a good part of the shard, while it was busy.
	HurriedUntil mono.Time
	burst        burst
	// first are the places of the clients whose stage is about to change. They are served before all others.
	first  []int32
	quota  bool // see SetQuota
	busy   bool // see SetBusy
	urgent bool // the flushes under way are of those who go first

	punctual punctual
	lateness time.Duration // see TakeLateness

	links         sharedLinks
	policerProbes ratelimit.Bucket // of the time that they take

	// Scratch, for one flush.
	arena   media.Arena
	batch   fanout.Batch
	reports [MaxSlots * transport.SenderReportLen]byte
	queue   pace.Queue
	view    []allocate.Picture
	picks   []pick
}

// NewScheduler takes the shard's way to the cascade, and the date at mono.Time zero for sender reports.
func NewScheduler(request func(feed.Request), random *rand.Rand, epoch time.Time) *Scheduler {
	return &Scheduler{request: request, random: random, epoch: rewrite.Epoch(epoch), cadence: prompt, share: shedding.All, affordAt: mono.Never}
}

// add gives a subscriber a place.
func (s *Scheduler) add(now mono.Time, sub *Subscriber) (place int32) {
	if last := len(s.vacant) - 1; last >= 0 {
		place, s.vacant = s.vacant[last], s.vacant[:last]
		s.subscribers[place] = sub
	} else {
		place = int32(len(s.subscribers))
		s.subscribers, s.wakes = append(s.subscribers, sub), append(s.wakes, mono.Never)
		s.skews, s.sendBy = append(s.skews, skew{}), append(s.sendBy, mono.Never)
		s.flushedAt, s.burst.givesWay = append(s.flushedAt, 0), append(s.burst.givesWay, 0)
	}
	s.flushedAt[place] = now
	return place
}

func (s *Scheduler) remove(place int32) {
	s.burst.end(place)
	s.punctual.set(place, false)
	s.subscribers[place], s.wakes[place], s.vacant = nil, mono.Never, append(s.vacant, place)
}

// DropFlush forgets what a flush that has panicked had gathered, or the next client would be sent it.
func (s *Scheduler) DropFlush() { s.batch = fanout.Batch{} }

// Poll flushes a batch of those that are due, and returns when to call it again.
// It goes on from where the last batch ended, so that nobody is served twice before another.
func (s *Scheduler) Poll(now mono.Time) mono.Time {
	next, punctual := mono.Never, s.punctual.take(now, s.wakes, s.due[:0])
	due := s.takeFirst(now, punctual)
	s.urgent = len(due) > len(punctual)
	if s.urgent {
		next = now
	}
	for i := 0; i < len(s.wakes) && !s.urgent; i++ {
		s.cursor++
		if s.cursor >= len(s.wakes) {
			s.cursor = 0
		}
		if wake := s.dueAt(s.cursor); wake > now {
			next = min(next, wake)
		} else if !slices.Contains(punctual, int32(s.cursor)) {
			due = append(due, int32(s.cursor))
			if len(due) == pollBatch {
				next = now
				break
			}
		}
	}
	s.flushed = due
	for i, place := range due {
		if i%preloadBatch == 0 {
			s.preload(due[i:min(i+preloadBatch, len(due))])
		}
		s.lateness = max(s.lateness, now.Sub(max(s.dueAt(int(place)), s.flushedAt[place])))
		s.wakes[place], s.flushedAt[place] = s.subscribers[place].run(now, (*Subscriber).flush), now
		next = min(next, s.wakes[place])
		if s.urgent { // its tiles may wait on
			s.lateness = max(s.lateness, now.Sub(s.wakes[place]))
		}
	}
	return next
}

// preload reads what some flushes will. It has left the CPU's caches since the last, and to wait for it line by line
// would cost half as much as to encrypt the packets. Short loops let several viewers' reads overlap.
func (s *Scheduler) preload(places []int32) {
	for _, place := range places {
		if link := s.subscribers[place].conn.Link; link != nil {
			link.Preload()
		}
	}
	for _, place := range places {
		preload.Of(s.subscribers[place])
	}
	for _, place := range places {
		sub := s.subscribers[place]
		preload.Slice(sub.showing)
		preload.Slice(sub.slots[:len(sub.showing)])
	}
	for _, place := range places {
		sub := s.subscribers[place]
		sub.out.Preload()
		for _, slot := range sub.showing {
			if slot.Playing != media.NoLayer {
				preload.Of(&slot.cursor[slot.Playing])
			}
		}
	}
}

// SendBy is the latest time for a Poll that keeps each limited access link at its rate, or mono.Never.
// A driver may put Poll's deadline off until then.
func (s *Scheduler) SendBy() mono.Time {
	by := mono.Never
	for _, l := range s.links.watched {
		by = min(by, l.bucket.SendBy())
	}
	for place, own := range s.sendBy {
		by = min(by, max(own, s.wakes[place]))
	}
	return by
}

// skewSpan covers a round trip and the wait for a report.
const skewSpan = 500 * time.Millisecond

// skew is how much later than their recorded time a client's packets have lately left. A Poll reads no clock, and its thread can lose its core.
type skew struct {
	latest, before time.Duration // the most in each skewSpan
	turnAt         mono.Time
}

func (k *skew) most() time.Duration { return max(k.latest, k.before) }

// Left says that the packets of the last Poll, which was at an instant, have left by now.
func (s *Scheduler) Left(polledAt, now mono.Time) {
	for _, place := range s.flushed {
		k := &s.skews[place]
		if now >= k.turnAt {
			*k = skew{before: k.latest, turnAt: now.Add(skewSpan)}
		}
		k.latest = max(k.latest, now.Sub(polledAt))
	}
}

// timer is a subscriber's place in its Scheduler.
type timer struct {
	scheduler    *Scheduler
	place        int32
	reallocateAt mono.Time
}

func (t *timer) wake(at mono.Time) {
	wake := &t.scheduler.wakes[t.place]
	*wake = min(*wake, at)
}

// ReallocateSoon has the next Poll choose the client's layers again.
func (t *timer) ReallocateSoon(now mono.Time) {
	t.reallocateAt = now
	t.wake(now)
}
