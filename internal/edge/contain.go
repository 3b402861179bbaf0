package edge

import (
	"errors"

	"trunkline/internal/sys/mono"
)

// PanicMessage is what a relay logs of a panic that has ended only one client. The lab and the tests take it for a crash.
const PanicMessage = "panic: a client's connection is ended, and the relay goes on"

var errPanicked = errors.New("the relay has met a fault of its own: resume the session")

// Contain is deferred around the work for one client. If the Session has Panicked, a panic then ends only that client.
func (c *Client) Contain() {
	if c.panicked == nil {
		return
	}
	if cause := recover(); cause != nil {
		c.err, c.shard.batch = errPanicked, batch{} // or the next client would be sent the rest of its visit
		c.panicked(cause)
	}
}

// run does a client's timed work, unless its connection cannot go on, and returns when more is due.
func (c *Client) run(now mono.Time, work func(*Client, mono.Time) mono.Time) (next mono.Time) {
	next = mono.Never
	defer c.Contain()
	if c.err == nil {
		next = work(c, now)
	}
	return next
}
