package cascade

import (
	"cmp"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// The floor goes to the newest claim, which its source's entry carries. When that source has ended, nobody has the
// floor. Every relay with clients then repeats the claim in its count of them, so that one which comes later
// gives the floor to no earlier claim, and makes none that the others would take for earlier.

// widestSkew is how far apart two clocks can be that are each as near the right time as tokens need.
const widestSkew = 10 * time.Second

// arbiter says who has each meeting's floor.
type arbiter struct {
	*tables
	directory *directory
}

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
func (a *arbiter) takeFloor(now mono.Time, r feed.TakeFloor) {
	e := a.ownEntry(r.Source)
	if e == nil {
		return
	}
	m, asked := e.meeting, cmp.Or(r.Asked, now)
	dated, before := asked.Add(-r.Ago), m.claim
	follows := dated > m.claimedBy || r.Ago == 0 && m.claim == m.ownClaim.choice && asked >= m.ownClaim.asked
	if dated < now && !follows && m.activeSpeaker != 0 && m.activeSpeaker != e.ID && m.claim.at >= a.Mesh.Version(dated, 0) {
		return
	}
	if r.Claim != 0 {
		a.restateClaim(now, dated, e, r.Claim)
		return
	}
	a.claimSpeaker(now, dated, r.Source)
	if r.Ago == 0 && m.claim != before {
		m.ownClaim = askedChoice{m.claim, asked}
	}
}

// restateClaim gives a claim the version that it had, since its client may have heard of it late and so think it younger.
// That is the client's word, so it gets no more than a fast clock could have given it.
func (a *arbiter) restateClaim(now, dated mono.Time, e *entry, version uint64) {
	m := e.meeting
	version = min(version, max(a.claimVersion(m, dated), a.Mesh.Version(dated.Add(widestSkew), 0)))
	if m.claim.source == e.ID {
		version = max(version, m.claim.at)
	}
	if !m.claim.after(choice{version, e.ID}) && a.writeClaim(now, e, version) {
		m.claimedBy = min(m.claimedBy, dated)
	}
}

// claimSpeaker makes a claim that beats all that are known here, and any other from before dated.
func (a *arbiter) claimSpeaker(now, dated mono.Time, key media.SourceKey) {
	if e := a.ownEntry(key); e != nil && a.writeClaim(now, e, a.claimVersion(e.meeting, dated)) {
		e.meeting.claimedBy = dated
	}
}

// writeClaim reports whether the source may claim the floor.
func (a *arbiter) writeClaim(now mono.Time, e *entry, version uint64) bool {
	claim := e.listing
	claim.speakerAt, claim.standsIn = version, e.Encoder && a.pinned(e.meeting) != e
	return e.state == live && !a.pinnedAgainst(e) && a.directory.originate(now, e.meeting, e.key, claim) != nil
}

// judgeSpeaker takes a source's changed entry into account.
func (a *arbiter) judgeSpeaker(now mono.Time, m *meeting, e *entry) {
	activeSpeaker := m.activeSpeaker
	if claim := (choice{e.speakerAt, e.ID}); claim.at != 0 && !m.claim.after(claim) {
		if claim != m.claim {
			m.claimedBy = now
		}
		m.claim, activeSpeaker = claim, e.ID
		m.noteStandIn(e)
	}
	if e.ID == activeSpeaker && (e.state == ended || e.speakerAt != m.claim.at && a.vacatedElsewhere(m)) {
		activeSpeaker = 0
	}
	if a.moveSpeaker(now, m, activeSpeaker) && activeSpeaker != 0 && e.home == a.Mesh.Self() {
		a.openSpeaker(now, e.source)
	}
}

// holder is the entry of the source that is the active speaker, or nil.
func (m *meeting) holder() *entry { return m.entries.Get(entryKey{id: uint32(m.activeSpeaker)}) }

// vacated is the newest claim, if its source has gone.
func (m *meeting) vacated() choice {
	if m.activeSpeaker != 0 {
		return choice{}
	}
	return m.claim
}

func (a *arbiter) vacatedElsewhere(m *meeting) bool {
	for _, e := range m.entries.All() {
		if e.vacated == m.claim && e.home != a.Mesh.Self() {
			return true
		}
	}
	return false
}

// adoptVacated takes another relay's vacated claim. That relay may only be cut off from a source whose entry here still
// carries the claim. If the entry has lost it, the source has ended and come back unseen.
func (a *arbiter) adoptVacated(now mono.Time, m *meeting, count *entry) {
	claim, speaker := count.vacated, m.holder()
	if claim.after(m.claim) || claim == m.claim && speaker != nil && speaker.speakerAt != claim.at {
		m.claim, m.claimedBy = claim, now
		m.noteStandIn(count)
		a.moveSpeaker(now, m, 0)
	}
}

// mislaid is the newest claim, if its source has resumed on a relay that never heard of it.
func (m *meeting) mislaid() choice {
	if speaker := m.holder(); speaker == nil || speaker.speakerAt == m.claim.at {
		return choice{}
	}
	return m.claim
}

// adoptMislaid has a source whose home this is carry such a claim again.
func (a *arbiter) adoptMislaid(now mono.Time, m *meeting, claim choice) {
	if !claim.after(m.claim) {
		return
	}
	if e := a.ownEntry(media.KeyOf(m.name, claim.source)); e != nil {
		a.writeClaim(now, e, claim.at)
	}
}

// rejudgeSpeaker goes by the entries that are left, as a relay that is new to the meeting would.
func (a *arbiter) rejudgeSpeaker(now mono.Time, m *meeting) {
	m.claim = choice{}
	for _, e := range m.entries.All() {
		if e.source != nil {
			a.judgeSpeaker(now, m, e)
		} else if e.home != a.Mesh.Self() {
			a.adoptVacated(now, m, e)
		}
	}
}

func (a *arbiter) moveSpeaker(now mono.Time, m *meeting, activeSpeaker protocol.SourceID) (moved bool) {
	if activeSpeaker == m.activeSpeaker {
		return false
	}
	if old := a.sources.Get(media.KeyOf(m.name, m.activeSpeaker)); old != nil {
		old.speakerUntil = now.Add(speakerLinger)
	}
	m.activeSpeaker = activeSpeaker
	a.tellSpeaker(m)
	for _, to := range a.neighbours {
		to.reallocate = to.reallocate || !to.roomy
	}
	return true
}
