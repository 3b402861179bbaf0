package clientcore

import (
	"errors"
	"slices"

	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

var errRedirected = errors.New("the relay has named another with more room")

// redirect follows a Hello's advice, and reports whether it has. Only a first join does, and once: a client that
// has lost its relay is in a hurry, and one that sends costs the same anywhere.
func (c *Client) redirect(hello *protocol.Message, now mono.Time) bool {
	s := &c.search
	relay, known := c.relays.preferred(hello.Prefer, hello.Relay)
	if !known || c.established || c.redirected || !c.config.receives() || slices.Contains(s.tried, relay.URL) {
		return false
	}
	c.redirected = true
	c.stopSearch(errRedirected) // so this relay counts as untried, in case the other fails
	s.tried = slices.DeleteFunc(s.tried, func(url string) bool { return url == hello.Relay.URL })
	s.running, s.nextDial = true, now.Add(roundGrace)
	c.dial(relay, now)
	c.schedule()
	return true
}

// tryPreferred dials the one relay that the home has named. A client on a thin line stays, since it could not move without a gap.
func (c *Client) tryPreferred(h *home, name string, now mono.Time) {
	relay, known := c.relays.preferred(name, &h.relay)
	if known && h.settled && !h.thin && !c.search.running && c.former == nil {
		c.search = search{running: true, optional: true, nextDial: mono.Never}
		c.dial(relay, now)
	}
}
