package mesh

import (
	"math/bits"
	"slices"

	"trunkline/internal/backbone/link"
	"trunkline/internal/backbone/wire"
	"trunkline/internal/base/pack"
	"trunkline/internal/base/tagged"
	"trunkline/internal/config/cluster"
)

// legend says what a relay's numbers for regions and places stand for. Each end of a link sends its
// own first, and again when it has given more. A number changes its meaning only as in places.go, and a ticket
// whose number has yet to be explained is dropped. So no ticket is ever taken for another's.
type legend struct {
	epoch, digest uint32
	process       uint64 // see bury
	regions       []string
	relays        []cluster.RelayID // of its region, by place; not sent across a trunk
}

// glossary turns a neighbour's numbers into this relay's.
type glossary struct {
	known   Tickets // in the neighbour's numbers: those whose owners have a number here too
	differs bool
	regions [wire.MaxRegions]uint8
	places  [wire.MaxRelaysPerRegion]uint8
}

func (g *glossary) translate(theirs Tickets) (mine Tickets) {
	theirs = theirs.And(g.known)
	if !g.differs {
		return theirs
	}
	for region := range theirs.Regions.each {
		mine.Regions |= onlyRegion(int(g.regions[region]))
	}
	for rest := theirs.Relays; rest != 0; rest &= rest - 1 {
		mine.Relays |= 1 << g.places[bits.TrailingZeros64(rest)]
	}
	return mine
}

// The fields of a legend.
const (
	legendEpoch tagged.Tag = iota + 1
	legendDigest
	legendRegion // a list
	legendRelays
	legendProcess
)

func (m *Mesh) sendLegend(peer *Peer) {
	w := tagged.Writer{kindLegend}.Uint(legendEpoch, uint64(m.config.Layout.Epoch)).Uint32(legendDigest, m.digest).Uint64(legendProcess, m.process)
	for _, name := range m.roster.regionOwners {
		w = w.Item(legendRegion, []byte(name))
	}
	var ids pack.Writer
	if peer.trunk == nil {
		for _, id := range m.roster.placeOwners[m.self.Region] {
			if id == resting {
				id = 0
			}
			ids = ids.Uint32(uint32(id))
		}
	}
	peer.Link.SendMessage(w.Bytes(legendRelays, ids), link.Urgent)
}

func (m *Mesh) receiveLegend(peer *Peer, message []byte) {
	f, ok := tagged.Parse(message)
	fresh := &legend{epoch: uint32(f.Uint(legendEpoch)), digest: f.Uint32(legendDigest), process: f.Uint64(legendProcess)}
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
	peer.legend = fresh
	if first {
		m.translate(peer)
	} else {
		m.reacquaint(peer)
	}
}

// reacquaint follows a reload at either end of a link. What was dropped for naming a stranger is said again.
func (m *Mesh) reacquaint(peer *Peer) {
	m.translate(peer)
	clear(peer.told)
	m.changed = true
	if peer.known && !peer.mine.retired {
		m.upper.PeerReloaded(peer)
	}
}

func (m *Mesh) translate(peer *Peer) {
	if peer.legend == nil {
		return
	}
	var g glossary
	for theirs, name := range peer.legend.regions {
		if mine := slices.Index(m.roster.regionOwners, name); mine >= 0 && name != "" {
			g.known.Regions, g.regions[theirs], g.differs = g.known.Regions|onlyRegion(theirs), uint8(mine), g.differs || mine != theirs
		}
	}
	for theirs, id := range peer.legend.relays {
		if mine := slices.Index(m.roster.placeOwners[m.self.Region], id); mine >= 0 && id != 0 {
			g.known.Relays, g.places[theirs], g.differs = g.known.Relays|1<<theirs, uint8(mine), g.differs || mine != theirs
		}
	}
	peer.glossary = g
}

// Regions turns a set of regions, as the neighbour numbers them, into this relay's numbers.
func (p *Peer) Regions(theirs uint32) (mine uint32) {
	return uint32(p.glossary.translate(Tickets{Regions: RegionSet(theirs)}).Regions)
}

// Claims turns the tickets that the neighbour asks for into this relay's numbers. An owner that this relay's
// cluster file lacks is given a number, so that it does not starve while files differ.
func (p *Peer) Claims(theirs Tickets) Tickets {
	m, strangers := p.mesh, theirs.Without(p.glossary.known)
	if strangers == (Tickets{}) || p.legend == nil {
		return p.glossary.translate(theirs)
	}
	known, places := p.glossary.known, &m.roster.placeOwners[m.self.Region]
	for number, name := range p.legend.regions {
		if strangers.Regions.Has(number) {
			m.roster.regionOwners = admit(m.roster.regionOwners, name, wire.MaxRegions)
		}
	}
	for place, id := range p.legend.relays {
		if strangers.Relays>>place&1 != 0 {
			*places = admit(*places, id, wire.MaxRelaysPerRegion)
		}
	}
	m.translate(p)
	if p.glossary.known != known {
		for _, peer := range m.peers {
			m.translate(peer)
			m.sendLegend(peer)
		}
	}
	return p.glossary.translate(theirs)
}
