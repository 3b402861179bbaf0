package mesh

import (
	"math/bits"
	"slices"

	"trunkline/internal/backbone/link"
	"trunkline/internal/base/cluster"
	"trunkline/internal/base/pack"
	"trunkline/internal/base/tagged"
	"trunkline/internal/base/wire"
)

// idTable says what a relay's numbers for regions and places stand for. Each end of a link sends its
// own first, and again when it has given more. A number changes its meaning only as in places.go, and a ticket
// whose number has yet to be explained is dropped. So no ticket is ever taken for another's.
type idTable struct {
	epoch, digest uint32
	process       uint64 // see bury
	regions       []string
	relays        []cluster.RelayID // of its region, by place; not sent across a trunk
}

// idMapping turns a neighbour's numbers into this relay's.
type idMapping struct {
	known   Tickets // in the neighbour's numbers: those whose owners have a number here too
	differs bool
	regions [wire.MaxRegions]uint8
	places  [wire.MaxRelaysPerRegion]uint8
}

func (g *idMapping) translate(theirs Tickets) (mine Tickets) {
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

// The fields of an id table.
const (
	idTableEpoch tagged.Tag = iota + 1
	idTableDigest
	idTableRegion // a list
	idTableRelays
	idTableProcess
)

func (m *Mesh) sendIDTable(peer *Peer) {
	w := tagged.Writer{kindIDTable}.Uint(idTableEpoch, uint64(m.config.Layout.Epoch)).Uint32(idTableDigest, m.digest).Uint64(idTableProcess, m.process)
	for _, name := range m.roster.regionOwners {
		w = w.Item(idTableRegion, []byte(name))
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
	peer.Link.SendMessage(w.Bytes(idTableRelays, ids), link.Urgent)
}

func (m *Mesh) receiveIDTable(peer *Peer, message []byte) {
	f, ok := tagged.Parse(message)
	fresh := &idTable{epoch: uint32(f.Uint(idTableEpoch)), digest: f.Uint32(idTableDigest), process: f.Uint64(idTableProcess)}
	for name := range f.Items(idTableRegion) {
		fresh.regions = append(fresh.regions, string(name))
	}
	for ids := pack.NewReader(f.Bytes(idTableRelays)); ids.More(); {
		fresh.relays = append(fresh.relays, cluster.RelayID(ids.Uint32()))
	}
	if !ok || len(fresh.regions) > wire.MaxRegions || len(fresh.relays) > wire.MaxRelaysPerRegion {
		return
	}
	first := peer.idTable == nil
	peer.idTable = fresh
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

func (v *view) translate(peer *Peer) {
	if peer.idTable == nil {
		return
	}
	var g idMapping
	for theirs, name := range peer.idTable.regions {
		if mine := slices.Index(v.roster.regionOwners, name); mine >= 0 && name != "" {
			g.known.Regions, g.regions[theirs], g.differs = g.known.Regions|onlyRegion(theirs), uint8(mine), g.differs || mine != theirs
		}
	}
	for theirs, id := range peer.idTable.relays {
		if mine := slices.Index(v.roster.placeOwners[v.self.Region], id); mine >= 0 && id != 0 {
			g.known.Relays, g.places[theirs], g.differs = g.known.Relays|1<<theirs, uint8(mine), g.differs || mine != theirs
		}
	}
	peer.idMapping = g
}

// Regions turns a set of regions, as the neighbour numbers them, into this relay's numbers.
func (p *Peer) Regions(theirs uint32) (mine uint32) {
	return uint32(p.idMapping.translate(Tickets{Regions: RegionSet(theirs)}).Regions)
}

// Tickets turns the tickets that the neighbour hands over into this relay's numbers.
func (p *Peer) Tickets(theirs Tickets) Tickets {
	if p.OnTrunk() {
		theirs.Relays = 0
	}
	return p.idMapping.translate(theirs)
}

// Claims turns the tickets that the neighbour asks for into this relay's numbers. An owner that this relay's
// cluster file lacks is given a number, so that it does not starve while files differ.
func (p *Peer) Claims(theirs Tickets) Tickets {
	m, strangers := p.mesh, theirs.Without(p.idMapping.known)
	if strangers == (Tickets{}) || p.idTable == nil {
		return p.idMapping.translate(theirs)
	}
	known, places := p.idMapping.known, &m.roster.placeOwners[m.self.Region]
	for number, name := range p.idTable.regions {
		if strangers.Regions.Has(number) {
			m.roster.regionOwners = admit(m.roster.regionOwners, name, wire.MaxRegions)
		}
	}
	for place, id := range p.idTable.relays {
		if strangers.Relays>>place&1 != 0 {
			*places = admit(*places, id, wire.MaxRelaysPerRegion)
		}
	}
	m.translate(p)
	if p.idMapping.known != known {
		for _, peer := range m.peers {
			m.translate(peer)
			m.sendIDTable(peer)
		}
	}
	return p.idMapping.translate(theirs)
}
