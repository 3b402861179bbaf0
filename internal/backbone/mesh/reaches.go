package mesh

import "trunkline/internal/base/cluster"

// Reaches is Reachable for an id, which may be of no relay.
func (rt *router) Reaches(id cluster.RelayID) bool {
	relay := rt.Relay(id)
	return relay != nil && rt.Reachable(relay)
}

// Barred reports whether only a refusal of transit keeps this relay from another.
func (rt *router) Barred(id cluster.RelayID) bool {
	relay := rt.Relay(id)
	return relay != nil && !rt.Reachable(relay) && rt.routes.ifAll.to(relay) != nil
}
