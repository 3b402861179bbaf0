package reporter

import (
	"log/slog"
	"time"

	"trunkline/internal/ops/webhook/facts"
	"trunkline/internal/sys/mono"
)

const (
	// The wait after a failure doubles from firstWait to longestWait.
	firstWait   = time.Second
	longestWait = 30 * time.Second
	// longestAskedWait bounds what a receiver can ask for, in case it is a mistake.
	longestAskedWait = time.Hour
	// giveUpAfter keeps one event that the receiver cannot take from holding up the rest for good.
	giveUpAfter = 15 * time.Minute
)

// Outcome is how a request has ended.
type Outcome struct {
	// Err is nil if the receiver has the event.
	Err error
	// RetryAfter is how long the receiver has asked to be left alone, or zero.
	RetryAfter time.Duration
	// Gone says that it wants no more events.
	Gone bool
}

// Courier times the requests to the receiver. It never gives up an event while the receiver asks it to wait or to stop.
type Courier struct {
	Log *slog.Logger

	wait    time.Duration
	retryAt mono.Time
	askedAt mono.Time // until when the receiver has asked for quiet
	// The first and last of a run of failures, or zero. A success ends it, and so does time in which nothing was tried, as in a power cut.
	failingSince, failedAt mono.Time
}

// Due reports whether to make a request now.
func (c *Courier) Due(now mono.Time) bool { return now >= max(c.retryAt, c.askedAt) }

// Hurry ends the wait after a failure, but not one that the receiver has asked for.
func (c *Courier) Hurry() { c.wait, c.retryAt = 0, 0 }

// Settle reports whether an event of some age is done with: the receiver has it, or it has been tried for long enough.
func (c *Courier) Settle(now mono.Time, event facts.Event, age time.Duration, outcome Outcome) bool {
	if outcome.Err == nil {
		c.Hurry()
		c.failedAt = 0
		return true
	}
	about := []any{"event", event.ID, "type", event.Type, "cause", outcome.Err}
	if outcome.Gone {
		c.askedAt = mono.Never
		c.Log.Error("the webhook's receiver is gone, so this relay keeps its events and posts none until it restarts", about...)
		return false
	}
	if c.failedAt == 0 || now.Sub(c.failedAt) > 2*longestWait || outcome.RetryAfter > 0 {
		c.failingSince = now
	}
	c.failedAt, c.wait = now, min(max(2*c.wait, firstWait), longestWait)
	c.retryAt, c.askedAt = now.Add(c.wait), now.Add(min(outcome.RetryAfter, longestAskedWait))
	if min(age, now.Sub(c.failingSince)) < giveUpAfter {
		c.Log.Warn("webhook failed, and will be tried again", about...)
		return false
	}
	c.Log.Error("webhook given up", about...)
	c.Hurry()
	return true
}

// post sends the oldest event, if a majority has it.
func (n *Node) post(now mono.Time) {
	if o := n.office; o != nil && o.sendable > 0 && n.posting == nil && n.courier.Due(now) {
		n.posting = new(n.outbox.Queue[0])
		n.config.Post(*n.posting)
	}
}

// Posted gives the outcome of Config.Post.
func (n *Node) Posted(now mono.Time, outcome Outcome) {
	event := *n.posting
	n.posting = nil
	done := n.courier.Settle(now, event, n.config.Date(now).Sub(event.Time), outcome)
	if o := n.office; done && o != nil && len(n.outbox.Queue) > 0 && n.outbox.Queue[0].ID == event.ID {
		n.outbox.sent()
		o.sendable = max(0, o.sendable-1)
	}
}
