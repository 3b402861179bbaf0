package signalling

import (
	"trunkline/internal/auth/token"
	"trunkline/internal/sys/mono"
)

// Verify gives the claims of a token that is genuine and in date, or the refusal.
func (n *Node) Verify(now mono.Time, signed string) (token.Claims, error) {
	n.now = now
	claims, err := n.verify(signed)
	if err != nil {
		return token.Claims{}, tokenRefusal(err)
	}
	return claims, nil
}
