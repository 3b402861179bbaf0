package clientcore

import (
	"cmp"
	"fmt"
	"slices"

	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// order is a request about roles. Each is safe to repeat, so it is sent to every home until one replies.
type order struct {
	message protocol.Message
	done    func(*protocol.Message, *Refusal)
	sends   int
}

// maxSends bounds the repeats of an order that relays cannot confirm. They outlast an election.
const maxSends = 3

// opposites has, for each request that undoes another, that other.
var opposites = map[protocol.Type]protocol.Type{
	protocol.Unmute: protocol.Mute, protocol.Readmit: protocol.Remove, protocol.UnpinFloor: protocol.PinFloor,
	protocol.GoLive: protocol.GoBackstage, protocol.StopRecording: protocol.StartRecording, protocol.ClearScene: protocol.SetScene,
}

// replaces reports whether two orders decide the same thing.
func (o *order) replaces(other *order) bool {
	a, b := &o.message, &other.message
	return cmp.Or(opposites[a.Type], a.Type) == cmp.Or(opposites[b.Type], b.Type) && a.Participant == b.Participant &&
		cmp.Or(a.Kind, protocol.Microphone) == cmp.Or(b.Kind, protocol.Microphone)
}

// Order sends a SetHand, a Renew or a host's request. done is given the reply, and nil for an acknowledgement. It is
// not called if the client ends first. After withdraw, the order goes to no further relay.
func (c *Client) Order(message protocol.Message, now mono.Time, done func(*protocol.Message, *Refusal)) (withdraw func()) {
	if w := &c.desiredState; message.Type != protocol.SetHand && message.Type != protocol.Renew {
		w.sequence++
		message.Version, message.Sequence = w.ruledUpTo, fmt.Sprintf("%x:%d", c.config.Seed, w.sequence)
	}
	what, _ := protocol.HoldOf(&message)
	c.desiredState.forgetHold(message.Participant, what)
	o := &order{message: message, done: done}
	c.desiredState.orders = append(c.desiredState.orders, o)
	if c.home.answered() {
		c.home.sendOrder(o, now)
	}
	return func() {
		c.desiredState.orders = slices.DeleteFunc(c.desiredState.orders, func(other *order) bool { return other == o })
	}
}

func (h *home) sendOrder(o *order, now mono.Time) {
	o.sends++
	h.request(new(o.message), now)
	h.requests[len(h.requests)-1].order = o
}

// isEnding reports whether the home owes the reply to an ending, or to the client's own removal. No other relay would admit the client to give it.
func (h *home) isEnding() bool {
	return slices.ContainsFunc(h.requests, func(r request) bool {
		return r.kind == protocol.EndMeeting || r.kind == protocol.Remove && r.message.Participant == h.participant
	})
}

// finishOrder takes a reply. Replies come in any order, so one that took effect also settles the orders that it replaces:
// sent to the next home, they would undo it.
func (c *Client) finishOrder(o *order, reply *protocol.Message, refusal *Refusal, now mono.Time) {
	w := &c.desiredState
	var settled, waiting []*order
	last := slices.Index(w.orders, o)
	overruled := slices.ContainsFunc(w.orders[last+1:], o.replaces)
	if reply.Reason == protocol.Unconfirmed && last >= 0 && o.sends < maxSends && !overruled {
		c.home.sendOrder(o, now)
		return
	}
	if o.mayBeDone(refusal) {
		refusal = &Refusal{Reason: protocol.Unconfirmed, Detail: "an earlier try may have been done, and of the last: " + refusal.Detail, Lifted: refusal.Lifted}
	}
	for i, other := range w.orders {
		if i == last || i < last && o.replaces(other) && (refusal == nil || refusal.Applied && !refusal.Held) {
			settled = append(settled, other)
		} else {
			waiting = append(waiting, other)
		}
	}
	w.orders = waiting
	if reply.Held && last >= 0 && !overruled {
		c.keepHold(o.message, reply)
	}
	if o.message.Type == protocol.Renew && refusal == nil {
		c.config.Token, c.resume = o.message.Token, reply.Resume
	}
	if o.message.Type == protocol.SetHand && refusal == nil {
		w.handRaised, w.keepsHand = o.message.Raised, false
	}
	for _, o := range settled {
		o.done(reply, refusal)
	}
}

// mayBeDone reports that a refusal of a host's order speaks only of its last try.
func (o *order) mayBeDone(refusal *Refusal) bool {
	passing := refusal != nil && !refusal.Applied && (refusal.Reason == protocol.NoQuorum || refusal.Reason == protocol.RateLimited)
	return passing && o.message.Sequence != "" && o.sends > 1
}

// latest is the last order of a type that has no reply, or nil.
func (w *desiredState) latest(kind protocol.Type) *protocol.Message {
	for _, o := range slices.Backward(w.orders) {
		if o.message.Type == kind {
			return &o.message
		}
	}
	return nil
}

// hand reports whether the client wants its hand up.
func (w *desiredState) hand() bool {
	if asked := w.latest(protocol.SetHand); asked != nil {
		return asked.Raised
	}
	return w.handRaised
}

// noteStanding lowers the hand of a client that has been brought on stage. Its relay does so only if it saw that happen.
// It also ends a claim to the floor for a source that may not be sent, since no `floor` need follow.
func (c *Client) noteStanding(standing *protocol.Message, now mono.Time) {
	w, role := &c.desiredState, standing.Role
	if !role.MaySend() || slices.Contains(standing.Muted, w.floorHeld) {
		w.floorSince = 0
	}
	if role.MaySend() && w.role == protocol.Audience && (w.hand() || w.keepsHand) {
		c.lowerHand(now)
	}
	w.role, w.backstage = role, standing.Backstage
}

func (c *Client) lowerHand(now mono.Time) {
	c.Order(protocol.Message{Type: protocol.SetHand}, now, func(*protocol.Message, *Refusal) {})
}
