package mesh

import (
	"math/bits"

	"trunkline/internal/backbone/link"
	"trunkline/internal/backbone/wire"
	"trunkline/internal/base/pack"
	"trunkline/internal/base/tagged"
	"trunkline/internal/config/cluster"
)

// legend says what a relay's numbers for regions and places stand for. Each end of a link sends its
// own first, and again after a reload. Until it has come, the numbers are taken to be the same.
type legend struct {
	epoch, digest uint32
	regions       []string
	relays        []cluster.RelayID // of its region, by place; not sent across a trunk
}

// glossary turns a neighbour's numbers into this relay's. The zero value changes nothing.
type glossary struct {
	differs bool
	regions [wire.MaxRegions]uint32        // a bit, or zero for a region that is not known here
	places  [wire.MaxRelaysPerRegion]uint8 // this relay's own for one that is not known here
}

// The fields of a legend.
const (
	legendEpoch tagged.Tag = iota + 1
	legendDigest
	legendRegion // a list
	legendRelays
)

func (m *Mesh) sendLegend(peer *Peer) {
	w := tagged.Writer{kindLegend}.Uint(legendEpoch, uint64(m.config.Layout.Epoch)).Uint32(legendDigest, m.digest)
	for _, name := range m.roster.names {
		w = w.Item(legendRegion, []byte(name))
	}
	var ids pack.Writer
	if peer.trunk == nil {
		for _, relay := range m.roster.byPlace[m.self.Region] {
			var id cluster.RelayID
			if relay != nil {
				id = relay.ID
			}
			ids = ids.Uint32(uint32(id))
		}
	}
	peer.Link.SendMessage(w.Bytes(legendRelays, ids), link.Urgent)
}

func (m *Mesh) receiveLegend(peer *Peer, message []byte) {
	f, ok := tagged.Parse(message)
	fresh := &legend{epoch: uint32(f.Uint(legendEpoch)), digest: f.Uint32(legendDigest)}
	for name := range f.Items(legendRegion) {
		fresh.regions = append(fresh.regions, string(name))
	}
	for ids := pack.NewReader(f.Bytes(legendRelays)); ids.More(); {
		fresh.relays = append(fresh.relays, cluster.RelayID(ids.Uint32()))
	}
	if !ok || len(fresh.regions) > wire.MaxRegions || len(fresh.relays) > wire.MaxRelaysPerRegion {
		return
	}
	first := peer.legend == nil
	if peer.legend = fresh; first {
		m.translate(peer)
	} else {
		m.reacquaint(peer)
	}
}

// reacquaint follows a reload at either end of a link. What was dropped for naming a stranger is said again.
func (m *Mesh) reacquaint(peer *Peer) {
	m.translate(peer)
	clear(peer.told)
	if m.changed = true; peer.carrying {
		m.upper.PeerReloaded(peer)
	}
}

func (m *Mesh) translate(peer *Peer) {
	if peer.legend == nil {
		return
	}
	var g glossary
	for theirs, name := range peer.legend.regions {
		if mine := m.roster.number(name); mine >= 0 {
			g.regions[theirs] = 1 << mine
		}
		g.differs = g.differs || g.regions[theirs] != 1<<theirs
	}
	for theirs, id := range peer.legend.relays {
		place := m.self.Place
		if relay := m.Relay(id); relay != nil && relay.Region == m.self.Region {
			place = relay.Place
		}
		g.places[theirs], g.differs = uint8(place), g.differs || place != theirs
	}
	peer.glossary = g
}

// Regions turns a set of regions, as the neighbour numbers them, into this relay's numbers.
func (p *Peer) Regions(theirs uint32) (mine uint32) {
	if !p.glossary.differs {
		return theirs
	}
	for theirs &= 1<<wire.MaxRegions - 1; theirs != 0; theirs &= theirs - 1 {
		mine |= p.glossary.regions[bits.TrailingZeros32(theirs)]
	}
	return mine
}

func (p *Peer) translateTrail(trail *wire.Trail) {
	if p.glossary.differs {
		trail.Regions, trail.Entry = p.Regions(trail.Regions), p.glossary.places[trail.Entry]
	}
}
