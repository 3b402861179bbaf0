package srtp

import "trunkline/internal/sys/prefetch"

// ReceivingFootprint adds the memory that UnprotectRTP and ProtectRTCP use.
func (c *Context) ReceivingFootprint(l *prefetch.List) {
	prefetch.Add(l, c)
	prefetch.AddOpaque(l, c.rtpIn.gcm)
	prefetch.AddSlice(l, c.received.windows)
	prefetch.AddOpaque(l, c.rtcpOut.gcm)
}

// SendingFootprint adds the memory that ProtectRTP uses.
func (c *Context) SendingFootprint(l *prefetch.List) {
	prefetch.Add(l, &c.profile)
	prefetch.Add(l, &c.rtpOut)
	prefetch.AddSlice(l, c.sent)
	prefetch.AddOpaque(l, c.rtpOut.gcm)
}

// FeedbackFootprint adds the memory that UnprotectRTCP uses.
func (c *Context) FeedbackFootprint(l *prefetch.List) {
	prefetch.Add(l, c)
	prefetch.AddOpaque(l, c.rtcpIn.gcm)
	prefetch.AddSlice(l, c.receivedRTCP.windows)
}
