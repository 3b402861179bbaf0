package mesh

import (
	"trunkline/internal/base/cluster"
	"trunkline/internal/sys/mono"
)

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

// Dead reports whether a relay's port is closed, as this relay or its neighbours have lately found.
func (m *Mesh) Dead(now mono.Time, id cluster.RelayID) bool {
	relay := m.Relay(id)
	return relay != nil && (now < relay.refusedUntil || m.dead(relay.Region)&relay.only() != 0)
}
