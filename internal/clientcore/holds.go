package clientcore

import (
	"slices"

	"trunkline/protocol"
)

// A hold lapses with the relay that has it. So its request stays an order, which each new home is sent, until the hold has ended.

// keepHold takes an order that its relay has answered with a hold.
func (c *Client) keepHold(held protocol.Message, reply *protocol.Message) {
	held.Held, held.Version = true, reply.Version
	c.desiredState.orders = append(c.desiredState.orders, &order{message: held, done: func(_ *protocol.Message, refusal *Refusal) {
		if refusal != nil && !refusal.Held && c.config.Hooks.Message != nil {
			what, _ := protocol.HoldOf(&held)
			c.config.Hooks.Message(&protocol.Message{
				Type: protocol.HoldEnded, Participant: held.Participant, Name: held.Name, Holding: protocol.Holding{Hold: what}, Reason: refusal.Reason, Detail: refusal.Detail,
			})
		}
	}})
}

func (w *desiredState) forgetHold(participant string, what protocol.Hold) {
	w.orders = slices.DeleteFunc(w.orders, func(o *order) bool {
		held, _ := protocol.HoldOf(&o.message)
		return o.message.Held && o.message.Participant == participant && held == what
	})
}
