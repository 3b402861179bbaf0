package rtc

import "trunkline/internal/sys/prefetch"

// ReceivingFootprint adds the memory that a client uses to receive media and send feedback.
func (c *Conn) ReceivingFootprint(l *prefetch.List) {
	prefetch.Add(l, c)
	if c.srtp != nil {
		c.srtp.ReceivingFootprint(l)
	}
}
