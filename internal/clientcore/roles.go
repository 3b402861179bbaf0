package clientcore

import (
	"slices"

	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// order is a request about roles. Each is safe to repeat, so it is sent to every home until one replies.
type order struct {
	message protocol.Message
	done    func(*protocol.Message, *Refusal)
}

// Order sends a SetHand, a Renew or a host's request. done is given the reply, and nil for an acknowledgement. It is
// not called if the client ends first.
func (c *Client) Order(message protocol.Message, done func(*protocol.Message, *Refusal)) {
	if message.Type == protocol.SetHand {
		c.wishes.handRaised = message.Raised
	}
	o := &order{message, done}
	c.wishes.orders = append(c.wishes.orders, o)
	if c.home.answered() {
		c.home.sendOrder(o, max(c.home.heard, c.home.steppedAt)) // which is about now
	}
}

func (h *home) sendOrder(o *order, now mono.Time) {
	h.request(new(o.message), now)
	h.requests[len(h.requests)-1].order = o
}

func (c *Client) finishOrder(o *order, reply *protocol.Message, refusal *Refusal) {
	c.wishes.orders = slices.DeleteFunc(c.wishes.orders, func(other *order) bool { return other == o })
	if o.message.Type == protocol.Renew && refusal == nil {
		c.config.Token, c.resume = o.message.Token, reply.Resume
	}
	o.done(reply, refusal)
}

// noteStanding lowers the hand of a client that has been brought on stage, as its relay does.
func (c *Client) noteStanding(role protocol.Role) {
	w := &c.wishes
	if role.MaySend() && w.role == protocol.Audience {
		w.handRaised = false
	}
	w.role = role
}
