package clientcore

import (
	"trunkline/internal/sys/prefetch"
	"trunkline/internal/webrtc/rtc"
)

// Footprint adds the memory that receiving media uses now, for a driver of many clients to prefetch.
func (c *Client) Footprint(l *prefetch.List) {
	prefetch.Add(l, &c.home)
	prefetch.Add(l, &c.due)
	h := c.home
	if h == nil || !h.connected {
		return
	}
	prefetch.Add(l, h)
	if conn, ok := h.link.(*rtc.Conn); ok {
		conn.ReceivingFootprint(l)
	}
	h.receiver.Footprint(l)
	prefetch.AddSlice(l, h.sealed)
}
