// Package pace decides which of a viewer's packets leaves next, and when.
//
// A Queue orders what is ready by priority, and a Pacer's token bucket lets its head go. Viewers behind one access link,
// as in an office, also draw on their Link's bucket, and wait for that in a Queue too.
package pace

import (
	"slices"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/congestion"
	"trunkline/internal/sys/mono"
)

// Priority is a class of packets, below 8. The lowest goes first.
type Priority uint8

// Item is something that has a packet to send. Within a Priority the earliest Since goes first, and then the lowest ID.
type Item struct {
	Since    mono.Time
	ID       int32
	Priority Priority
}

func (a Item) before(b Item) bool {
	return a.Priority < b.Priority || a.Priority == b.Priority && (a.Since < b.Since || a.Since == b.Since && a.ID < b.ID)
}

// Queue holds items in the order in which they go.
type Queue []Item

// Push is quickest for an item that goes last.
func (q *Queue) Push(item Item) {
	*q = append(*q, item)
	for items, i := *q, len(*q)-1; i > 0 && item.before(items[i-1]); i-- {
		items[i], items[i-1] = items[i-1], item
	}
}

// Pop drops the first.
func (q *Queue) Pop() { *q = (*q)[:copy(*q, (*q)[1:])] }

// Step is the least time between two sends to a viewer that its Pacer holds back.
const Step = 4 * time.Millisecond

// Pacer is one viewer's token bucket. The zero value lets everything through.
type Pacer struct {
	bucket congestion.Pacer
	burst  time.Duration
	parent *Link
	id     int32
	waits  uint8 // a bit for each Priority at which it is in its parent's queue
}

// SetRate also takes how much sending time may leave at once, and how long a queue the link is known to hold.
func (p *Pacer) SetRate(rate units.Rate, burst, queue time.Duration) {
	p.bucket.SetRate(rate)
	p.bucket.SetQueue(queue)
	p.bucket.SetAhead(burst)
	p.burst = burst
}

// SetParent has the Pacer draw on a shared link too, which knows it by an id. Nil ends that.
func (p *Pacer) SetParent(parent *Link, id int32) {
	if parent == p.parent {
		return
	}
	if p.waits != 0 {
		p.parent.waiting = slices.DeleteFunc(p.parent.waiting, func(item Item) bool { return item.ID == p.id })
	}
	p.parent, p.id, p.waits = parent, id, 0
}

// Ready reports whether its own bucket lets a packet go.
func (p *Pacer) Ready(now mono.Time) bool { return p.bucket.Ready(now.Add(p.burst)) }

// Fits reports whether so many bytes could all go now, with no parent to ask.
func (p *Pacer) Fits(now mono.Time, bytes int) bool {
	after := p.bucket
	after.Spend(now, bytes)
	return p.parent == nil && after.Ready(now.Add(p.burst))
}

// Next is when to go on after Ready has said no.
func (p *Pacer) Next(now mono.Time) mono.Time {
	return max(p.bucket.Next().Add(-p.burst), now.Add(Step))
}

// Idle is when all that has been spent is earned back.
func (p *Pacer) Idle() mono.Time { return p.bucket.Next() }

// Admit reports whether its parent, if it has one, lets a packet go. If not, Link.Serve will give it a turn.
func (p *Pacer) Admit(now mono.Time, priority Priority) bool {
	return p.parent == nil || p.parent.admit(now, p, priority)
}

// Spend records bytes that have left, whether or not they had to wait.
func (p *Pacer) Spend(now mono.Time, bytes int) {
	p.bucket.Spend(now, bytes)
	if p.parent != nil {
		p.parent.bucket.Spend(now, bytes)
	}
}

// EndFrame ends its turn on a shared link.
func (p *Pacer) EndFrame() {
	if p.parent != nil {
		p.parent.turn = nil
	}
}

// SetBacklog says whether packets are left waiting for it, and returns when the link would go idle for want of a flush, or mono.Never.
func (p *Pacer) SetBacklog(backlog bool) mono.Time {
	p.bucket.SetBacklog(backlog)
	return p.bucket.SendBy()
}

// Link is the bucket of an access link that viewers share. A frame is ready for all of them at one instant, which
// would overflow it even under a light load, so they take turns of one frame. The zero value lets everything through.
type Link struct {
	bucket  congestion.Pacer
	waiting Queue     // Since counts tickets here
	tickets mono.Time // given out so far
	turn    *Pacer
}

// SetRate takes units.Unlimited too.
func (l *Link) SetRate(rate units.Rate) { l.bucket.SetRate(rate) }

// SendBy is when the link would go idle for want of a call to Serve, or mono.Never.
func (l *Link) SendBy() mono.Time { return l.bucket.SendBy() }

// Serve flushes those who wait, in turn, while the bucket has room. It returns when to call it again.
func (l *Link) Serve(now mono.Time, pacerOf func(id int32) *Pacer, flush func(id int32)) mono.Time {
	for len(l.waiting) > 0 && l.bucket.Ready(now) {
		first := l.waiting[0]
		l.waiting.Pop()
		l.turn = pacerOf(first.ID)
		l.turn.waits &^= 1 << first.Priority
		flush(first.ID)
		l.turn = nil
	}
	l.bucket.SetBacklog(len(l.waiting) > 0)
	if len(l.waiting) == 0 {
		return mono.Never
	}
	return max(l.bucket.Next(), now.Add(Step/2))
}

func (l *Link) admit(now mono.Time, p *Pacer, priority Priority) bool {
	ready := l.bucket.Ready(now)
	if ready && (len(l.waiting) == 0 || priority < l.waiting[0].Priority || priority == l.waiting[0].Priority && l.turn == p) {
		return true
	}
	if p.waits&(1<<priority) == 0 {
		l.tickets++
		item := Item{Since: l.tickets, ID: p.id, Priority: priority}
		if l.turn == p && !ready { // the bucket has cut its turn short, so it goes on first
			item.Since = -item.Since
		}
		l.waiting.Push(item)
		p.waits |= 1 << priority
	}
	return false
}
