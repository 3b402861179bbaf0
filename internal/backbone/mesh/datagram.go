package mesh

import (
	"trunkline/internal/base/cluster"
	"trunkline/internal/base/pack"
	"trunkline/internal/base/wire"
	"trunkline/internal/sys/mono"
)

// bulkBit is set above a datagram's count of hops. A relay that does not know it passes it on.
const bulkBit = 0x80

func (h *handler) Datagram(now mono.Time, datagram []byte) {
	r := pack.NewReader(datagram)
	if from, to, hops := cluster.RelayID(r.Uint32()), cluster.RelayID(r.Uint32()), r.Byte(); r.OK() {
		h.mesh.route(now, from, to, hops, r.Rest())
	}
}

// SendDatagram sends a payload of up to 1,200 bytes to any relay, with no promise that it arrives.
func (m *Mesh) SendDatagram(now mono.Time, to cluster.RelayID, payload []byte) {
	if relay := m.Relay(to); relay != nil && !m.Reachable(relay) && m.Joined(now) && m.config.Undeliverable != nil {
		m.config.Undeliverable(to)
	}
	m.route(now, m.self.ID, to, wire.MaxPathHops, payload)
}

// SendBulk is SendDatagram for a payload that waits behind media at each trunk. Its first byte names its flow.
func (rt *router) SendBulk(now mono.Time, to cluster.RelayID, payload []byte) {
	rt.route(now, rt.self.ID, to, wire.MaxPathHops|bulkBit, payload)
}

func (rt *router) route(now mono.Time, from, to cluster.RelayID, hopsLeft byte, payload []byte) {
	if to == rt.self.ID {
		rt.config.Datagram(from, payload)
	} else if next := rt.NextHop(rt.Relay(to)); next != nil && hopsLeft&^bulkBit > 0 {
		rt.routed = rt.routed[:0].Uint32(uint32(from)).Uint32(uint32(to)).Byte(hopsLeft - 1).Fixed(payload)
		if hopsLeft&bulkBit != 0 && len(payload) > 0 {
			next.Link.SendBulk(now, payload[0], rt.routed)
		} else {
			next.Link.SendDatagram(now, rt.routed)
		}
	}
}

// InReach lists the relays to which there is a path, this one included, in the order of the layout.
// Its neighbours are those of them whose path passes through no third region.
func (rt *router) InReach() (all, neighbours []cluster.Relay) {
	for _, listed := range rt.config.Layout.Relays() {
		relay := rt.Relay(listed.ID)
		if !rt.Reachable(relay) {
			continue
		}
		all = append(all, listed)
		if relay.Region == rt.self.Region || rt.pathTo(relay).exit == relay.Region {
			neighbours = append(neighbours, listed)
		}
	}
	return all, neighbours
}
