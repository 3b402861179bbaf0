package clientcore

import (
	"errors"
	"time"

	"trunkline/internal/sys/mono"
)

// officePatience is how long an office's relay, which is on the local network, has to answer an ICE check.
const officePatience = time.Second

var errNoOffice = errors.New("the office's relay cannot be reached from here")

// officeBy is when a home's office relay is given up.
func (h *home) officeBy() mono.Time {
	if !h.office || h.connected || h.link.Heard() != 0 {
		return mono.Never
	}
	return h.answeredAt.Add(officePatience)
}

// leaveOffice joins again, for media from the relay itself.
func (c *Client) leaveOffice(h *home, now mono.Time) {
	c.directUntil = now.Add(avoidFor)
	c.loseOffice(h, errNoOffice, now)
}

// loseOffice ends a home whose own relay has done nothing wrong. So that counts as untried, and comes before any abroad.
func (c *Client) loseOffice(h *home, why error, now mono.Time) {
	c.search.allowAgain(h.relay.URL)
	if !c.spare.reserved || c.spare.relay.Region != h.relay.Region {
		c.dropSpare(&c.spare, errNotSpare)
		c.relays.fallback, h.phase = h.relay, joining
	}
	c.loseHome(why, now)
}
