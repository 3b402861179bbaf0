package cascade

import (
	"cmp"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// The floor goes to the newest claim, which its source's entry carries. When that source has ended, nobody has the
// floor. Every relay with clients then repeats the claim in its count of them, so that one which comes later
// gives the floor to no earlier claim, and makes none that the others would take for earlier.

// widestSkew is how far apart two clocks can be that are each as near the right time as tokens need.
const widestSkew = 10 * time.Second

// choice is a source that was chosen to speak. The newest wins, then the highest id.
type choice struct {
	at     uint64
	source protocol.SourceID
}

func (c choice) after(d choice) bool { return c.at > d.at || c.at == d.at && c.source > d.source }

type askedChoice struct {
	choice
	asked mono.Time
}

// takeFloor dates a claim when it was first asked for, however briefly it has waited, so it loses to a later one, known here or not.
// It still beats one that is known to be earlier, whatever the clocks say.
func (n *Node) takeFloor(now mono.Time, r feed.TakeFloor) {
	e := n.ownEntry(r.Source)
	if e == nil {
		return
	}
	m, asked := e.meeting, cmp.Or(r.Asked, now)
	dated, before := asked.Add(-r.Ago), m.claim
	follows := dated > m.claimedBy || r.Ago == 0 && m.claim == m.ownClaim.choice && asked >= m.ownClaim.asked
	if dated < now && !follows && m.floor != 0 && m.floor != e.ID && m.claim.at >= n.Mesh.Version(dated, 0) {
		return
	}
	if r.Claim != 0 {
		n.restateClaim(now, dated, e, r.Claim)
		return
	}
	n.claimFloor(now, dated, r.Source)
	if r.Ago == 0 && m.claim != before {
		m.ownClaim = askedChoice{m.claim, asked}
	}
}

// restateClaim gives a claim the version that it had, since its client may have heard of it late and so think it younger.
// That is the client's word, so it gets no more than a fast clock could have given it.
func (n *Node) restateClaim(now, dated mono.Time, e *entry, version uint64) {
	m := e.meeting
	version = min(version, max(n.claimVersion(m, dated), n.Mesh.Version(dated.Add(widestSkew), 0)))
	if m.claim.source == e.ID {
		version = max(version, m.claim.at)
	}
	if !m.claim.after(choice{version, e.ID}) && n.writeClaim(now, e, version) {
		m.claimedBy = min(m.claimedBy, dated)
	}
}

// claimFloor makes a claim that beats all that are known here, and any other from before dated.
func (n *Node) claimFloor(now, dated mono.Time, key media.SourceKey) {
	if e := n.ownEntry(key); e != nil && n.writeClaim(now, e, n.claimVersion(e.meeting, dated)) {
		e.meeting.claimedBy = dated
	}
}

// writeClaim reports whether the source may claim the floor.
func (n *Node) writeClaim(now mono.Time, e *entry, version uint64) bool {
	claim := e.listing
	claim.floorAt = version
	return e.state == live && !n.pinnedAgainst(e) && n.originate(now, e.meeting, e.key, claim) != nil
}

// judgeFloor takes a source's changed entry into account.
func (n *Node) judgeFloor(now mono.Time, m *meeting, e *entry) {
	floor := m.floor
	if claim := (choice{e.floorAt, e.ID}); claim.at != 0 && !m.claim.after(claim) {
		if claim != m.claim {
			m.claimedBy = now
		}
		m.claim, floor = claim, e.ID
	}
	if e.ID == floor && (e.state == ended || e.floorAt != m.claim.at && n.vacatedElsewhere(m)) {
		floor = 0
	}
	if n.moveFloor(now, m, floor) && floor != 0 && e.home == n.Mesh.Self() {
		n.openFloor(now, e.source)
	}
}

// vacated is the newest claim, if its source has gone.
func (m *meeting) vacated() choice {
	if m.floor != 0 {
		return choice{}
	}
	return m.claim
}

func (n *Node) vacatedElsewhere(m *meeting) bool {
	for _, e := range m.entries.All() {
		if e.vacated == m.claim && e.home != n.Mesh.Self() {
			return true
		}
	}
	return false
}

// adoptVacated takes another relay's vacated claim. That relay may only be cut off from a source whose entry here still
// carries the claim. If the entry has lost it, the source has ended and come back unseen.
func (n *Node) adoptVacated(now mono.Time, m *meeting, claim choice) {
	speaker := m.entries.Get(entryKey{id: uint32(m.floor)})
	if claim.after(m.claim) || claim == m.claim && speaker != nil && speaker.floorAt != claim.at {
		m.claim, m.claimedBy = claim, now
		n.moveFloor(now, m, 0)
	}
}

// rejudgeFloor goes by the entries that are left, as a relay that is new to the meeting would.
func (n *Node) rejudgeFloor(now mono.Time, m *meeting) {
	m.claim = choice{}
	for _, e := range m.entries.All() {
		if e.source != nil {
			n.judgeFloor(now, m, e)
		} else if e.home != n.Mesh.Self() {
			n.adoptVacated(now, m, e.vacated)
		}
	}
}

func (n *Node) moveFloor(now mono.Time, m *meeting, floor protocol.SourceID) (moved bool) {
	if floor == m.floor {
		return false
	}
	if old := n.sources.Get(media.KeyOf(m.name, m.floor)); old != nil {
		old.floorUntil = now.Add(floorLinger)
	}
	m.floor = floor
	n.tellFloor(m)
	for _, to := range n.neighbours {
		to.reallocate = to.reallocate || !to.roomy
	}
	return true
}
