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

// takeCall takes a Move on the spare.
func (c *Client) takeCall(move *protocol.Message, now mono.Time) {
	h := c.home
	if move.Relay == nil || c.state() != settled || h.relay.Name != move.Relay.Name || h.callDue != 0 {
		return
	}
	h.ping(now)
	h.callDue = max(now, h.paths.pingAt.Add(callPatience+c.roundTrip+c.backoff.extra(now)))
}

// followCall leaves a home whose pong has not come.
func (c *Client) followCall(h *home, now mono.Time) {
	if h.callDue == 0 || now < h.callDue {
		return
	}
	h.callDue = 0
	if s := &c.spare; s.reserved && c.state() == settled && c.search.mode == idle && !h.isEnding() {
		c.backoff.strike(now)
		h.told, h.company = stranded, protocol.Company{Regions: 1}
		s.called = true
		c.startSearch(h.relay, now)
	}
}

// sick reports whether the home is to be left for any other relay, since it lags, stalls or has bad links.
func (h *home) sick() bool {
	return h.told == stranded && h.company.Relays == 0 && h.company.Regions > 0
}
