package srtp

import "trunkline/internal/sys/prefetch"

// ReceivingFootprint adds the memory that UnprotectRTP and ProtectRTCP use.
func (c *Context) ReceivingFootprint(l *prefetch.List) {
	prefetch.Add(l, c)
	prefetch.AddOpaque(l, c.rtpIn.gcm)
	prefetch.AddSlice(l, c.received.windows)
	prefetch.AddOpaque(l, c.rtcpOut.gcm)
}
