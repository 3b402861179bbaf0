package edge

import "trunkline/internal/sys/mono"

// Clog says that the client's link loses nothing but has a backlog, as TCP does. Frames that have been
// begun are finished, and nothing else is sent. It may be called from the Link.
func (c *Client) Clog() { c.clogged = true }

// Unclog undoes Clog. Each slot goes on from where it was if the cache still has that, or else from a keyframe.
func (c *Client) Unclog(now mono.Time) {
	if c.clogged && !c.gone {
		c.clogged = false
		c.wake(now)
	}
}

func (s *slot) midFrame() bool { return s.frame != nil && s.sent > 0 }
