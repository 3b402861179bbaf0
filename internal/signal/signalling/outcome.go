package signalling

import (
	"errors"

	"trunkline/internal/hold"
	"trunkline/internal/store/moderation"
	"trunkline/protocol"
)

// replyTo gives a host one of three replies: done, not done, or unconfirmed. A hold is not done, but applied.
func (n *Node) replyTo(request *protocol.Message, o moderation.Outcome) *protocol.Message {
	reply := &protocol.Message{Type: protocol.Ack, ID: request.ID, Participant: request.Participant, Version: o.Version, Unreached: o.Unreached}
	if o.Err == nil {
		if request.Type == protocol.EndMeeting {
			reply.WaitMs = uint32(max(0, moderation.VoidsFor(o.Version).Milliseconds()-n.now.Sub(o.Began).Milliseconds()))
		}
		return reply
	}
	reply.Type, reply.Reason, reply.Detail = protocol.Refused, reasonOf(o), o.Err.Error()
	reply.Held, reply.Lifted = errors.Is(o.Err, hold.ErrHeld), errors.Is(o.Err, hold.ErrLifted)
	reply.Applied = reply.Held
	n.refusals[reply.Reason]++
	return reply
}

func reasonOf(o moderation.Outcome) protocol.Reason {
	switch {
	case o.Unknown():
		return protocol.Unconfirmed
	case errors.Is(o.Err, moderation.ErrInvalid):
		return protocol.BadRequest
	case errors.Is(o.Err, moderation.ErrEnded):
		return protocol.MeetingEnded
	case errors.Is(o.Err, moderation.ErrChanged), errors.Is(o.Err, moderation.ErrSuperseded):
		return protocol.Superseded
	}
	return protocol.NoQuorum
}

// HoldEnded tells a meeting's hosts.
func (n *Node) HoldEnded(end hold.End) {
	told := &protocol.Message{
		Type: protocol.HoldEnded, Participant: end.Participant, Name: end.Name, Holding: protocol.Holding{Hold: end.Hold.Hold}, Reason: end.Reason, Detail: end.Detail,
	}
	for _, c := range n.hosts {
		if c.meeting == end.Meeting {
			c.send(told)
		}
	}
}
