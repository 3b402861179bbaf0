package reporter

import (
	"cmp"
	"log/slog"
	"sync/atomic"
	"time"

	"trunkline/internal/sys/mono"
	"trunkline/internal/webhook/facts"
)

const (
	// The wait after a failure doubles from firstWait to longestWait.
	firstWait   = time.Second
	longestWait = 30 * time.Second
	// longestAskedWait bounds what a receiver can ask for, in case it is a mistake.
	longestAskedWait = time.Hour
	// stuckAfter is how long tries fail before the fault may lie with the event, and not with the receiver.
	stuckAfter = 15 * time.Minute
)

// Outcome is how a request has ended.
type Outcome struct {
	// Err is nil if the receiver has the event.
	Err error
	// RetryAfter is how long the receiver has asked to be left alone, or zero.
	RetryAfter time.Duration
	// Gone says that it wants no more events.
	Gone bool
	// Refused says that it is up, and blames the request.
	Refused bool
}

// Courier times the requests to the receiver. It never gives up an event.
type Courier struct {
	Log *slog.Logger

	wait         time.Duration
	retryAt      mono.Time
	askedAt      *atomic.Int64 // until when the receiver has asked this relay for quiet
	failingSince mono.Time     // zero after a success, or an answer that asks for quiet
}

// NewCourier returns one for other events of this relay, which any one goroutine may use. A call for quiet holds for them all.
func (n *Node) NewCourier() Courier { return Courier{Log: n.config.Log, askedAt: &n.askedAt} }

// Due reports whether to make a request now.
func (c *Courier) Due(now mono.Time) bool { return now >= c.retryAt && !c.quiet(now) }

func (c *Courier) quiet(now mono.Time) bool { return now < mono.Time(c.askedAt.Load()) }

// Hurry ends the wait after a failure, but not one that the receiver has asked for.
func (c *Courier) Hurry() { c.wait, c.retryAt = 0, 0 }

// Settle reports whether the receiver has the event.
func (c *Courier) Settle(now mono.Time, event facts.Event, outcome Outcome) bool {
	if outcome.Err == nil {
		c.Hurry()
		c.failingSince = 0
		return true
	}
	c.failingSince, c.wait = cmp.Or(c.failingSince, now), min(max(2*c.wait, firstWait), longestWait)
	c.retryAt = now.Add(c.wait)
	if outcome.Gone {
		c.keepQuiet(mono.Never)
	} else if outcome.RetryAfter > 0 {
		c.keepQuiet(now.Add(min(outcome.RetryAfter, longestAskedWait)))
	}
	switch about := []any{"event", event.ID, "type", event.Type, "cause", outcome.Err}; {
	case outcome.Gone:
		c.Log.Error("the webhook's receiver is gone, so this relay keeps its events and posts none until it restarts", about...)
	case c.stuck(now):
		c.Log.Error("webhook keeps failing, and later events wait for it", about...)
	default:
		c.Log.Warn("webhook failed, and will be tried again", about...)
	}
	return false
}

func (c *Courier) stuck(now mono.Time) bool {
	return c.failingSince != 0 && now.Sub(c.failingSince) >= stuckAfter
}

func (c *Courier) keepQuiet(until mono.Time) {
	c.failingSince = 0
	for was := c.askedAt.Load(); was < int64(until); was = c.askedAt.Load() {
		c.askedAt.CompareAndSwap(was, int64(until))
	}
}
