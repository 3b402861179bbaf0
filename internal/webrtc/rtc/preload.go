package rtc

import "trunkline/internal/sys/preload"

// PreloadSending reads the memory that a relay uses to send media. The Conn must be Ready.
func (c *Conn) PreloadSending() {
	preload.Of(&c.path)
	c.srtp.PreloadSending()
}

// PreloadFeedback reads the memory that a relay uses to take RTCP.
func (c *Conn) PreloadFeedback() {
	preload.Of(&c.path)
	if c.srtp != nil {
		c.srtp.PreloadFeedback()
	}
}
