package rtc

import "trunkline/internal/sys/prefetch"

// ReceivingFootprint adds the memory that a client uses to receive media and send feedback.
func (c *Conn) ReceivingFootprint(l *prefetch.List) {
	prefetch.Add(l, c)
	if c.srtp != nil {
		c.srtp.ReceivingFootprint(l)
	}
}

// SendingFootprint adds the memory that a relay uses to send media. The Conn must be Ready.
func (c *Conn) SendingFootprint(l *prefetch.List) {
	prefetch.Add(l, &c.srtp)
	prefetch.Add(l, &c.path)
	c.srtp.SendingFootprint(l)
}

// FeedbackFootprint adds the memory that a relay uses to read feedback. The Conn must be Ready.
func (c *Conn) FeedbackFootprint(l *prefetch.List) {
	prefetch.Add(l, c)
	c.srtp.FeedbackFootprint(l)
}
