package admin

import "trunkline/internal/base/cluster"

// Nudge has a relay of the release before ask this one for its meetings, for its webhooks. Any other ignores it.
func (s *Service) Nudge(poller cluster.RelayID) { s.Send(poller, []byte{0x80}) }
