package cascade

import (
	"time"

	"trunkline/internal/backbone/mesh"
	"trunkline/internal/sys/mono"
)

// A relay asks only the regions in which a meeting has been found. To find them, a relay that begins to
// write for the meeting searches: it also asks each other region, until that region has answered. Every
// statement says what its speaker has found, so the question and the answer make each side known to the other.
//
// Of any two writers the later one searches, or takes the word of a neighbour that has. Only the greater
// part of a region answers, and a writer that may have missed a question put to that part searches anew.
const (
	// adriftAfter is how long a relay may lack a link to some of the greater part of its region, and miss no question.
	adriftAfter = time.Second
	// questionSpan is how long a question stands before its region answers. It covers adriftAfter, a lease and a new link.
	questionSpan = 2 * time.Second
	// Answers go back together, but wait no longer than answerPatience for a region that gives none.
	answerPatience = 2 * questionSpan
)

// bearings is how this relay stands in its region.
type bearings struct {
	linkedAt mono.Time // the last tick at which it was in the greater part, with a link to all of that
	outAt    mono.Time // the last tick outside that part
	adrift   bool      // a question may have passed it by
}

// takeBearings counts a pause as time away, since no tick falls in it.
func (d *directory) takeBearings(now mono.Time) {
	b := &d.bearings
	b.adrift = now.Sub(b.linkedAt) >= adriftAfter
	if !d.Mesh.InMajority() {
		b.outAt = now
	} else if d.Mesh.HearsItsPart() {
		b.linkedAt = now
	}
}

// beginSearch is for a relay that begins to write.
func (d *directory) beginSearch(now mono.Time, m *meeting) {
	m.found |= 1 << d.Mesh.Self().Region
	m.searched, m.searchAt = 0, now
	for _, i := range m.interests {
		m.searched |= i.theirs.searched
	}
}

// tendSearch takes the answers to this relay's search. It reports whether a neighbour has a question open.
func (d *directory) tendSearch(now mono.Time, m *meeting) (asked bool) {
	before := m.searched
	if d.bearings.adrift {
		m.searched, m.searchAt = 0, now
	} else if m.writes && now.Sub(m.searchAt) >= questionSpan {
		m.searched |= m.answeredBesides(nil)
	}
	stale := m.writes && m.searched != before
	for _, i := range m.interests {
		stale, asked = stale || d.answer(now, m, i) != i.mine.answered, asked || i.theirs.question() != 0
	}
	if stale {
		d.staleMeetings.Set(m.name, m)
	}
	return asked
}

// question is the regions that a statement asks only in search of the meeting.
func (s statement) question() mesh.RegionSet { return s.regions &^ s.found }

// answer is the regions of a neighbour's question of which m.found says all that there is to know.
func (d *directory) answer(now mono.Time, m *meeting, i interest) mesh.RegionSet {
	question := i.theirs.question()
	if question == 0 {
		return 0
	}
	known := m.found | m.answeredBesides(i.peer)
	if now.Sub(max(i.askedAt, d.bearings.outAt)) >= questionSpan {
		known |= 1 << d.Mesh.Self().Region
	}
	if question&^known != 0 && now.Sub(i.askedAt) < answerPatience {
		return 0
	}
	return question & known
}

func (m *meeting) answeredBesides(peer *neighbour) (regions mesh.RegionSet) {
	for _, i := range m.interests {
		if i.peer != peer {
			regions |= i.theirs.answered
		}
	}
	return regions
}

func (d *directory) find(m *meeting, regions mesh.RegionSet) {
	if regions&^m.found != 0 {
		m.found |= regions
		d.staleMeetings.Set(m.name, m)
	}
}

// heralds reports whether an entry goes to a neighbour unasked. A sender that has moved to a new region
// must not wait for the other regions to ask for it, so its first entry there goes the way of the search.
func (d *directory) heralds(e *entry, to *neighbour) bool {
	if !e.heralded {
		return false
	}
	with, from := e.meeting.interestOf(to), d.Mesh.NextHop(e.home)
	entersHere := from != nil && from.OnTrunk()
	return to.Peer != from && (with.mine.regions&to.leads != 0 || with.theirs.writes && entersHere)
}
