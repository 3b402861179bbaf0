package rtc

import "trunkline/internal/sys/preload"

// ReceivingFootprint adds the memory that a client uses to receive media and send feedback.
func (c *Conn) ReceivingFootprint(l *preload.List) {
	preload.Add(l, c)
	if c.srtp != nil {
		c.srtp.ReceivingFootprint(l)
	}
}
