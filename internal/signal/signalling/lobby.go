package signalling

import (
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
