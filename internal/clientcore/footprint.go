package clientcore

import (
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/preload"
	"trunkline/internal/webrtc/rtc"
)

// QuietUntil is when the client next has something to send, if media goes on as it has. A driver
// of many that has fallen behind can serve the others first.
func (c *Client) QuietUntil() mono.Time {
	if h := c.home; h != nil && h.receiver != nil {
		return min(c.due, h.receiver.QuietUntil())
	}
	return c.due
}

// AdvanceBefore is for a driver that would rather not come again before next. Each packet puts the probe of a silent
// home off, but only Advance moves the Deadline, which would else call the driver back five times a second for nothing.
func (c *Client) AdvanceBefore(now, next mono.Time) {
	if c.due < next {
		c.due = min(c.due, now)
		c.Advance(now)
	}
}

// Footprint adds the memory that receiving media uses now, for a driver of many clients to preload.
func (c *Client) Footprint(l *preload.List) {
	preload.Add(l, &c.home)
	preload.Add(l, &c.due)
	h := c.home
	if h == nil || !h.connected {
		return
	}
	preload.AddUpTo(l, h, &h.relay)
	preload.Add(l, &h.sealed)
	if conn, ok := h.link.(*rtc.Conn); ok {
		conn.ReceivingFootprint(l)
	}
	h.receiver.Footprint(l)
	preload.AddSlice(l, h.sealed)
}
