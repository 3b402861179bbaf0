package cascade

import (
	"trunkline/internal/backbone/mesh"
	"trunkline/internal/base/inspect"
	"trunkline/internal/base/media"
	"trunkline/internal/sys/mono"
)

// Ways describes the trunks that this relay is the gateway of.
func (n *Node) Ways(now mono.Time) (ways []inspect.Way) {
	self := n.Mesh.Self()
	for _, to := range n.neighbours {
		if !to.OnTrunk() || !to.Active() {
			continue
		}
		way := to.Link.Inspect(now)
		way.From, way.To = n.Mesh.RegionName(self.Region), n.Mesh.RegionName(to.Region)
		way.Gateway, way.FarGateway = self.Name, to.Name
		way.Avoided = to.Cause()
		for _, s := range n.sources.All() {
			if b := s.branch(to); b != nil && to != s.parent {
				wanted := b.carried(s.isActiveSpeaker()) & s.sending() &^ s.withheld
				way.Carried.Add(wanted & b.passes())
				way.Shed.Add(wanted &^ b.passes())
			}
		}
		ways = append(ways, way)
	}
	return ways
}

// sending is the layers that a source's sender sends.
func (s *source) sending() (layers media.LayerSet) {
	if s.entry == nil || s.entry.state != live {
		return 0
	}
	for layer, rate := range s.entry.Rates {
		if rate > 0 {
			layers |= 1 << layer
		}
	}
	return layers
}

// Presences lists the meetings in which this relay has clients or is the home of a source.
func (n *Node) Presences() (presences []inspect.Presence) {
	for name, m := range n.tended.All() {
		presence := inspect.Presence{Meeting: name, Clients: m.clients()}
		for _, e := range m.entries.All() {
			if e.source != nil && e.state != ended && e.home == n.Mesh.Self() {
				presence.Sources = append(presence.Sources, inspect.Source{
					ID: e.ID, Incarnation: e.Incarnation, Kind: e.Kind.Name(), Participant: e.Participant, Name: e.Name, Language: e.Voice.Language,
					Home: e.home.Name, Layers: inspect.Layers(e.source.sending()), IsActiveSpeaker: m.activeSpeaker == e.ID, Lost: e.state == lost, Since: e.Since,
				})
			}
		}
		if presence.Clients > 0 || len(presence.Sources) > 0 {
			presences = append(presences, presence)
		}
	}
	return presences
}

// Hops returns the link by which each of a meeting's sources comes to this relay.
func (n *Node) Hops(name string) (hops []inspect.Hop) {
	m := n.meetings.Get(name)
	if m == nil {
		return nil
	}
	type route struct {
		tree *mesh.Tree
		home *mesh.Relay
	}
	avoided := map[route]*inspect.Avoided{}
	for _, e := range m.entries.All() {
		s := e.source
		if s == nil || s.parent == nil {
			continue
		}
		if wanted := s.asked.carried(s.isActiveSpeaker()) & s.sending(); wanted != 0 {
			r := route{s.tree, e.home}
			if _, known := avoided[r]; !known {
				avoided[r] = n.Mesh.Avoids(r.tree, r.home)
			}
			hops = append(hops, inspect.Hop{
				Source: e.ID, From: s.parent.Name, To: n.Mesh.Self().Name, Trunk: s.parent.OnTrunk(),
				Layers: inspect.Layers(wanted &^ s.withheld), Withheld: inspect.Layers(wanted & s.withheld), Avoids: avoided[r],
			})
		}
	}
	return hops
}
