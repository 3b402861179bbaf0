package srtp

import "trunkline/internal/sys/preload"

// PreloadSending reads the memory that ProtectRTP uses.
func (c *Context) PreloadSending() {
	preload.Of(&c.sentSSRCs)
	preload.Of(&c.rtpOut)
	preload.Slice(c.sent)
	preload.Opaque(c.rtpOut.gcm)
}

// PreloadFeedback reads the memory that UnprotectRTCP uses.
func (c *Context) PreloadFeedback() {
	preload.Slice(c.receivedRTCP.windows)
	preload.Opaque(c.rtcpIn.gcm)
}
