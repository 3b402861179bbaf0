package rtc

import "trunkline/internal/prefetch"

// SendingFootprint adds the memory that a relay uses to send media. The Conn must be Ready.
func (c *Conn) SendingFootprint(l *prefetch.List) {
	prefetch.Add(l, &c.srtp)
	prefetch.Add(l, &c.path)
	c.srtp.SendingFootprint(l)
}
