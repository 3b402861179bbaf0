package cascade

import (
	"slices"
	"time"

	"trunkline/internal/backbone/link"
	"trunkline/internal/backbone/mesh"
	"trunkline/internal/base/tagged"
	"trunkline/internal/base/wire"
	"trunkline/internal/sys/mono"
)

// A relay that serves a meeting asks the next hop towards each of its other regions for the entries from
// there, so they travel on the same trees as media, and only where they are wanted. For those of its
// own region it asks every relay, and says that it writes some too. A gateway asks only the writers.

// orphanSpan is how long what a lost link wanted is still wanted, so that other trunks see no change.
const orphanSpan = 5 * time.Second

// interest is what a neighbour and this relay have told each other of one meeting.
type interest struct {
	peer         *neighbour
	theirs, mine statement // in this relay's numbers for regions
	asSaid       statement // theirs, in the neighbour's numbers
	askedAt      mono.Time // when their question last grew
}

type statement struct {
	regions  mesh.RegionSet // whose entries its speaker wants
	writes   bool           // its speaker is, or may soon be, the home of an entry
	searched mesh.RegionSet // by a speaker that writes
	answered mesh.RegionSet // of the listener's question
	found    mesh.RegionSet // a statement that says nothing else has none
}

// translated is a neighbour's statement in this relay's numbers.
func (s statement) translated(from *neighbour) statement {
	ours := func(regions mesh.RegionSet) mesh.RegionSet { return mesh.RegionSet(from.Regions(uint32(regions))) }
	return statement{ours(s.regions), s.writes, ours(s.searched), ours(s.answered), ours(s.found)}
}

func (m *meeting) interestOf(peer *neighbour) interest {
	for _, i := range m.interests {
		if i.peer == peer {
			return i
		}
	}
	return interest{peer: peer}
}

func (d *directory) setInterest(m *meeting, fresh interest) {
	m.interests = slices.DeleteFunc(m.interests, func(i interest) bool { return i.peer == fresh.peer })
	if fresh.mine != (statement{}) || fresh.asSaid != (statement{}) {
		m.interests = append(m.interests, fresh)
	} else if len(m.interests) == 0 {
		d.tended.Set(m.name, m) // so that it is forgotten
	}
}

// wanting is the neighbours that want the entries from a region.
func (m *meeting) wanting(region int) (peers peerSet) {
	for _, i := range m.interests {
		if i.theirs.regions.Has(region) {
			peers.add(i.peer)
		}
	}
	return peers
}

// wantAWhile stands in for a neighbour that is about to ask for the entries from some regions.
func (d *directory) wantAWhile(now mono.Time, m *meeting, regions mesh.RegionSet) {
	m.orphaned, m.orphanedUntil, m.regions = m.orphaned|regions, now.Add(orphanSpan), m.regions|regions
	d.tended.Set(m.name, m)
	d.staleMeetings.Set(m.name, m)
}

// forgetInterest ends what a dead link stood for.
func (d *directory) forgetInterest(now mono.Time, m *meeting, peer *neighbour) {
	if lost := m.interestOf(peer); lost != (interest{peer: peer}) {
		if regions := d.passedOn(lost); regions != 0 {
			d.wantAWhile(now, m, regions)
		}
		d.setInterest(m, interest{peer: peer})
		d.staleMeetings.Set(m.name, m)
	}
	for _, e := range m.entries.All() {
		e.untell(peer)
	}
}

func (d *directory) receiveInterest(now mono.Time, from *neighbour, f *tagged.Fields) {
	regions := func(tag tagged.Tag) mesh.RegionSet { return mesh.RegionSet(f.Uint(tag)) }
	m := d.meeting(f.Text(interestMeeting))
	changed := m.interestOf(from)
	changed.asSaid = statement{regions(interestRegions), f.Bool(interestWrites), regions(interestSearched), regions(interestAnswered), regions(interestFound)}
	d.noteInterest(now, m, changed)
}

func (d *directory) noteInterest(now mono.Time, m *meeting, changed interest) {
	before := changed.theirs
	changed.theirs = changed.asSaid.translated(changed.peer)
	if changed.theirs.question()&^before.question() != 0 {
		changed.askedAt = now
		d.tended.Set(m.name, m)
	}
	m.found |= changed.theirs.found
	// It may have dropped the entries that it no longer wants, or that it was sent unasked.
	for _, e := range m.entries.All() {
		if (before.regions ^ changed.theirs.regions).Has(e.home.Region) {
			e.untell(changed.peer)
			if before.regions.Has(e.home.Region) && e.source != nil && e.source.branch(changed.peer) != nil {
				d.wantAWhile(now, m, 1<<e.home.Region) // it has a new way, and this one is still to bring the last packets
			}
		}
	}
	d.setInterest(m, changed)
	d.staleMeetings.Set(m.name, m)
}

// findLeads notes which regions each neighbour is the next hop to, and reports whether that has changed.
func (d *directory) findLeads() (changed bool) {
	for _, to := range d.neighbours {
		var leads mesh.RegionSet
		for region := range wire.MaxRegions {
			if d.Mesh.LeadsTo(to.Peer, region) {
				leads |= 1 << region
			}
		}
		to.leads, changed = leads, changed || leads != to.leads
	}
	return changed
}

// shareInterest passes the combined interest on, and has every entry looked at again.
func (d *directory) shareInterest(now mono.Time, m *meeting) {
	d.noteWriting(now, m)
	m.regions = d.wantedBesides(m, nil)
	if len(m.watches) > 0 {
		m.regions = mesh.AllRegions
	}
	own := mesh.RegionSet(1) << d.Mesh.Self().Region
	for _, to := range d.neighbours {
		changed := m.interestOf(to)
		mine := statement{writes: m.writes && !to.OnTrunk(), answered: d.answer(now, m, changed)}
		if to.leads != 0 {
			mine.regions = d.wantedBesides(m, to) & to.leads
		}
		if !to.OnTrunk() && (len(m.watches) > 0 || changed.theirs.writes) {
			mine.regions |= m.regions & own
		}
		if mine.writes {
			mine.searched = m.searched
		}
		if mine != (statement{}) {
			mine.found = m.found
		}
		if mine != changed.mine {
			d.state(m, changed, mine)
		}
	}
	for _, e := range m.entries.All() {
		if d.keeps(m, e) {
			d.staleEntries.Set(e, struct{}{})
		} else {
			d.dropEntry(now, e)
		}
	}
}

func (d *directory) noteWriting(now mono.Time, m *meeting) {
	wrote := m.writes
	m.writes = len(m.watches) > 0
	for _, e := range m.entries.All() {
		m.writes = m.writes || e.home == d.Mesh.Self()
	}
	if m.writes && !wrote {
		d.beginSearch(now, m)
	}
}

// state tells a neighbour this relay's interest.
func (d *directory) state(m *meeting, with interest, mine statement) {
	gains := mine.regions&^with.mine.regions != 0 || mine.found&^with.mine.found != 0 || mine.writes && !with.mine.writes
	message := tagged.Writer{kindInterest}.Text(interestMeeting, m.name).Uint(interestRegions, uint64(mine.regions)).Bool(interestWrites, mine.writes).
		Uint(interestSearched, uint64(mine.searched)).Uint(interestAnswered, uint64(mine.answered)).Uint(interestFound, uint64(mine.found))
	with.peer.Link.SendMessage(message, link.Urgency(gains))
	with.mine = mine
	d.setInterest(m, with)
}

// wantedBesides is the interest of the taps and of all neighbours but one.
func (d *directory) wantedBesides(m *meeting, peer *neighbour) mesh.RegionSet {
	regions := m.orphaned
	if m.writes {
		regions |= m.found | mesh.AllRegions&^m.searched
	}
	for _, i := range m.interests {
		if i.peer != peer {
			regions |= d.passedOn(i)
		}
	}
	return regions
}

// passedOn is what this relay wants for a neighbour's sake. One of this region gets its entries from their homes.
func (d *directory) passedOn(i interest) mesh.RegionSet {
	if i.peer.OnTrunk() {
		return i.theirs.regions
	}
	return i.theirs.regions &^ (1 << d.Mesh.Self().Region)
}
