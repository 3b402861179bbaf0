package srtp

import "trunkline/internal/sys/preload"

// ReceivingFootprint adds the memory that UnprotectRTP and ProtectRTCP use.
func (c *Context) ReceivingFootprint(l *preload.List) {
	preload.Add(l, c)
	preload.AddOpaque(l, c.rtpIn.gcm)
	preload.AddSlice(l, c.received.windows)
	preload.AddOpaque(l, c.rtcpOut.gcm)
}
