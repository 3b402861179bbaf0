package cascade

import (
	"slices"

	"trunkline/internal/mesh"
	"trunkline/internal/mono"
	"trunkline/internal/pack"
	"trunkline/internal/wire"
)

// A relay that serves a meeting asks the next hop towards each other region for the entries from
// there, so they travel on the same trees as media, and only where they are wanted. For those of its
// own region it asks every relay, and says that it writes some too. A gateway asks only the writers.

// interest is what a neighbour and this relay have told each other of one meeting.
type interest struct {
	peer          *neighbour
	theirs, mine  statement
	regions       mesh.RegionSet // theirs, in this relay's numbers
	pressingUntil mono.Time      // see pressingSpan
}

type statement struct {
	regions mesh.RegionSet // whose entries its speaker wants, in the speaker's numbers
	writes  bool           // its speaker is, or may soon be, the home of an entry
}

func (m *meeting) interestOf(peer *neighbour) interest {
	for _, i := range m.interests {
		if i.peer == peer {
			return i
		}
	}
	return interest{peer: peer}
}

func (n *Node) setInterest(m *meeting, fresh interest) {
	m.interests = slices.DeleteFunc(m.interests, func(i interest) bool { return i.peer == fresh.peer })
	if fresh.mine != (statement{}) || fresh.theirs != (statement{}) {
		m.interests = append(m.interests, fresh)
	} else if len(m.interests) == 0 {
		n.tended.Set(m.name, m) // so that it is forgotten
	}
}

// wanting is the neighbours that want the entries from a region.
func (m *meeting) wanting(region int) (peers peerSet) {
	for _, i := range m.interests {
		if i.regions.Has(region) {
			peers.add(i.peer)
		}
	}
	return peers
}

// forgetInterest ends what a dead link stood for.
func (n *Node) forgetInterest(now mono.Time, m *meeting, peer *neighbour) {
	if lost := m.interestOf(peer); lost != (interest{peer: peer}) {
		if regions := n.passedOn(lost); regions != 0 {
			m.orphaned, m.orphanedUntil = m.orphaned|regions, now.Add(orphanSpan)
			n.tended.Set(m.name, m)
		}
		n.setInterest(m, interest{peer: peer})
		n.staleMeetings.Set(m.name, m)
	}
	for _, e := range m.entries.All() {
		e.untell(peer)
	}
}

func (n *Node) receiveInterest(now mono.Time, from *neighbour, r *pack.Reader) {
	if name, theirs, pressing := r.Text(), (statement{mesh.RegionSet(r.Uint()), r.Bool()}), r.Bool(); r.OK() {
		m := n.meeting(name)
		changed := m.interestOf(from)
		if changed.theirs = theirs; pressing {
			changed.pressingUntil = now.Add(pressingSpan)
		}
		n.noteInterest(m, changed)
	}
}

func (n *Node) noteInterest(m *meeting, changed interest) {
	before := changed.regions
	changed.regions = mesh.RegionSet(changed.peer.Regions(uint32(changed.theirs.regions)))
	// It may have dropped the entries that it no longer wants.
	for _, e := range m.entries.All() {
		if (before &^ changed.regions).Has(e.home.Region) {
			e.untell(changed.peer)
		}
	}
	n.setInterest(m, changed)
	n.staleMeetings.Set(m.name, m)
}

// findLeads notes which regions each neighbour is the next hop to, and reports whether that has changed.
func (n *Node) findLeads() (changed bool) {
	for _, to := range n.neighbours {
		var leads mesh.RegionSet
		for region := range wire.MaxRegions {
			if n.Mesh.LeadsTo(to.Peer, region) {
				leads |= 1 << region
			}
		}
		to.leads, changed = leads, changed || leads != to.leads
	}
	return changed
}

// shareInterest passes the combined interest on, and has every entry looked at again.
func (n *Node) shareInterest(now mono.Time, m *meeting) {
	m.regions, m.writes = n.wantedBesides(m, nil), len(m.watches) > 0
	for _, e := range m.entries.All() {
		m.writes = m.writes || e.home == n.Mesh.Self()
	}
	own := mesh.RegionSet(1) << n.Mesh.Self().Region
	for _, to := range n.neighbours {
		changed := m.interestOf(to)
		mine := statement{writes: m.writes && !to.OnTrunk()}
		if to.leads != 0 {
			mine.regions = n.wantedBesides(m, to) & to.leads
		}
		if !to.OnTrunk() && (len(m.watches) > 0 || changed.theirs.writes) {
			mine.regions |= m.regions & own
		}
		if mine != changed.mine {
			n.state(now, m, changed, mine)
		}
	}
	// A neighbour that has not been told of a loss of interest would not send an entry again.
	for _, i := range m.interests {
		m.regions |= i.mine.regions
	}
	for _, e := range m.entries.All() {
		if n.keeps(m, e) {
			n.staleEntries.Set(e, struct{}{})
		} else {
			n.dropEntry(now, e)
		}
	}
}

// wantedBesides is the interest of the taps and of all neighbours but one.
func (n *Node) wantedBesides(m *meeting, peer *neighbour) mesh.RegionSet {
	if len(m.watches) > 0 {
		return mesh.AllRegions
	}
	regions := m.orphaned
	for _, i := range m.interests {
		if i.peer != peer {
			regions |= n.passedOn(i)
		}
	}
	return regions
}

// passedOn is what this relay wants for a neighbour's sake. One of this region gets its entries from their homes.
func (n *Node) passedOn(i interest) mesh.RegionSet {
	if i.peer.OnTrunk() {
		return i.regions
	}
	return i.regions &^ (1 << n.Mesh.Self().Region)
}
