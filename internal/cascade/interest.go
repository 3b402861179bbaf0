package cascade

import (
	"slices"

	"trunkline/internal/link"
	"trunkline/internal/mono"
	"trunkline/internal/pack"
	"trunkline/internal/wire"
)

// A relay that serves a meeting asks the next hop towards each other region for the entries from
// there, so they travel on the same trees as media, and only where they are wanted. For those of its
// own region it asks every relay, and says that it writes some too. A gateway asks only the writers.

type regionSet uint32

const allRegions regionSet = 1<<wire.MaxRegions - 1

func (s regionSet) has(region int) bool { return s&(1<<region) != 0 }

// interest is what a neighbour and this relay have told each other of one meeting.
type interest struct {
	peer         *neighbour
	theirs, mine statement
	regions      regionSet // theirs, in this relay's numbers
}

type statement struct {
	regions regionSet // whose entries its speaker wants, in the speaker's numbers
	writes  bool      // its speaker is, or may soon be, the home of an entry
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
	if fresh != (interest{peer: fresh.peer}) {
		m.interests = append(m.interests, fresh)
	} else if len(m.interests) == 0 {
		n.tended.Set(m.name, m) // so that it is forgotten
	}
}

// wanting is the neighbours that want the entries from a region.
func (m *meeting) wanting(region int) (peers peerSet) {
	for _, i := range m.interests {
		if i.regions.has(region) {
			peers.add(i.peer)
		}
	}
	return peers
}

// forgetInterest ends what a dead link stood for.
func (n *Node) forgetInterest(m *meeting, peer *neighbour) {
	if m.interestOf(peer) != (interest{peer: peer}) {
		n.setInterest(m, interest{peer: peer})
		n.staleMeetings.Set(m.name, m)
	}
	for _, e := range m.entries.All() {
		e.untell(peer)
	}
}

func (n *Node) receiveInterest(from *neighbour, r *pack.Reader) {
	if name, theirs := r.Text(), (statement{regionSet(r.Uint()), r.Bool()}); r.OK() {
		m := n.meeting(name)
		changed := m.interestOf(from)
		changed.theirs = theirs
		n.noteInterest(m, changed)
	}
}

func (n *Node) noteInterest(m *meeting, changed interest) {
	before := changed.regions
	changed.regions = regionSet(changed.peer.Regions(uint32(changed.theirs.regions)))
	// It may have dropped the entries that it no longer wants.
	for _, e := range m.entries.All() {
		if (before &^ changed.regions).has(e.home.Region) {
			e.untell(changed.peer)
		}
	}
	n.setInterest(m, changed)
	n.staleMeetings.Set(m.name, m)
}

// findLeads notes which regions each neighbour is the next hop to, and reports whether that has changed.
func (n *Node) findLeads() (changed bool) {
	for _, to := range n.neighbours {
		var leads regionSet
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
		if m.writes = m.writes || e.home == n.Mesh.Self(); n.keeps(m, e) {
			n.staleEntries.Set(e, struct{}{})
		} else {
			n.dropEntry(now, e)
		}
	}
	own := regionSet(1) << n.Mesh.Self().Region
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
			gains := mine.regions&^changed.mine.regions != 0 || mine.writes && !changed.mine.writes
			to.Link.SendMessage(pack.Writer{kindInterest}.Text(m.name).Uint(uint64(mine.regions)).Bool(mine.writes), link.Urgency(gains))
			changed.mine = mine
			n.setInterest(m, changed)
		}
	}
}

// wantedBesides is the interest of the taps and of all neighbours but one. Those of this region get
// its entries from their homes.
func (n *Node) wantedBesides(m *meeting, peer *neighbour) (regions regionSet) {
	if len(m.watches) > 0 {
		return allRegions
	}
	for _, i := range m.interests {
		if i.peer == peer {
			continue
		}
		if !i.peer.OnTrunk() {
			i.regions &^= 1 << n.Mesh.Self().Region
		}
		regions |= i.regions
	}
	return regions
}
