package cluster

import "slices"

// BreaksTies reports whether a relay is in a Tiebreaker region.
func (l *Layout) BreaksTies(id RelayID) bool {
	return slices.ContainsFunc(l.Regions, func(region Region) bool {
		return region.Tiebreaker && slices.ContainsFunc(region.Relays, func(relay Relay) bool { return relay.ID == id })
	})
}
