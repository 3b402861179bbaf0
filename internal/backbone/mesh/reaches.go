package mesh

import "trunkline/internal/base/cluster"

// Reaches is Reachable for an id, which may be of no relay.
func (rt *router) Reaches(id cluster.RelayID) bool {
	relay := rt.Relay(id)
	return relay != nil && rt.Reachable(relay)
}
