package clientcore

import (
	"time"

	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A sick relay may have no CPU to send its clients away, so its neighbours call them, by a Move on the spare. But a neighbour
// cannot tell a sick relay from a partition. So the client pings its home, and follows the call only if the pong is late.

// callPatience and a round trip are longer than a relay that has CPU takes to answer.
const callPatience = 40 * time.Millisecond

// regionPatience is for a call from abroad. Every cut of a trunk brings one, so it takes a home that is silent on both its paths.
const regionPatience = 100 * time.Millisecond

// takeCall takes a Move on a spare. It names the home, or only its region.
func (c *Client) takeCall(s *spare, move *protocol.Message, now mono.Time) {
	switch h := c.home; {
	case move.Relay == nil || h == nil || h.phase == joining:
	case move.Relay.Name == "":
		if move.Relay.Region == h.relay.Region && h.steppedAt != 0 && h.patience <= pongPatience-regionPatience+c.roundTrip {
			c.answerCall(s, now)
		}
	case c.state() == settled && h.relay.Name == move.Relay.Name && h.callDue == 0:
		h.ping(now)
		h.callDue = max(now, h.paths.pingAt.Add(callPatience+c.roundTrip+c.backoff.extra(now)))
	}
}

// followCall leaves a home whose pong has not come.
func (c *Client) followCall(h *home, now mono.Time) {
	if h.callDue == 0 || now < h.callDue {
		return
	}
	h.callDue = 0
	if c.state() == settled && c.search.mode == idle {
		c.answerCall(&c.spare, now)
	}
}

// answerCall joins on a spare that has just been heard.
func (c *Client) answerCall(s *spare, now mono.Time) {
	h := c.home
	if !s.reserved || h.isEnding() {
		return
	}
	if h.phase != doubted { // or the join will count it
		c.backoff.strike(now)
	}
	h.told, h.company = stranded, protocol.Company{Regions: 1}
	c.beginRounds(h.relay, now)
	c.joinSpare(s, now)
}

// sick reports whether the home is to be left for any other relay, since it lags, stalls or has bad links.
func (h *home) sick() bool {
	return h.told == stranded && h.company.Relays == 0 && h.company.Regions > 0
}
