package server

import (
	"trunkline/internal/auth/token"
	"trunkline/internal/sys/mono"
)

// Verify gives the claims of a token that is genuine and in date, whatever hosts have ruled.
func (s *Server) Verify(signed string) (claims token.Claims, err error) {
	s.call(func(now mono.Time) { claims, err = s.node.Verify(now, signed) })
	return claims, err
}
