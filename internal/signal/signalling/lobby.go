package signalling

import (
	"trunkline/internal/auth/token"
	"trunkline/internal/store/moderation"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// CheckToken gives the role and the mutes that a token's holder would join with, or the refusal.
func (n *Node) CheckToken(now mono.Time, signed string) (protocol.Message, error) {
	n.now = now
	if !n.rulingsCurrent {
		return protocol.Message{}, refusedUnruled
	}
	claims, err := n.verify(signed)
	if err != nil {
		return protocol.Message{}, tokenRefusal(err)
	}
	standing, why := n.standingOf(&claims)
	if why != nil {
		return protocol.Message{}, why
	}
	return *describeStanding(protocol.Ack, standing), nil
}

var refusedOver = &refusal{protocol.MeetingEnded, "this event has ended, until a host goes live or sets a later start"}

// comesTooLate reports whether a new session is for an event that is over, and that its holder has no part in holding again.
// A relay that is out of touch cannot tell.
func (n *Node) comesTooLate(claims token.Claims, standing moderation.Standing) bool {
	return standing.Over && !standing.Event.Open && !standing.Role.IsCrew() && claims.Role != protocol.Captioner && !n.config.Reach().OutOfTouch
}
