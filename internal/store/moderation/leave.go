package moderation

import "trunkline/internal/sys/mono"

// HandedOver is ledger.Node's, as of the turn after the last call.
func (s *Store) HandedOver() bool {
	s.do(func(mono.Time) { s.handedOver.Store(s.ledger.HandedOver()) })
	return s.handedOver.Load()
}
