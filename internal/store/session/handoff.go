package session

import "trunkline/internal/sys/mono"

// HandOff is quorum.Node's, as of the last turn. Call it after Drain, until it returns a boot.
func (s *Store) HandOff() uint32 {
	s.do(func(now mono.Time) { s.handedOff.Store(s.node.HandOff(now)) })
	return s.handedOff.Load()
}
