package srtp

import "trunkline/internal/prefetch"

// SendingFootprint adds the memory that ProtectRTP uses.
func (c *Context) SendingFootprint(l *prefetch.List) {
	prefetch.Add(l, &c.profile)
	prefetch.Add(l, &c.rtpOut)
	prefetch.AddSlice(l, c.sent)
	prefetch.AddOpaque(l, c.rtpOut.gcm)
}
