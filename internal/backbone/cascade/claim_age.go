package cascade

import (
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/sys/mono"
)

// A claim's version is a date, and relays' clocks differ. So the newest claim's entry also says how old it is.
// Delay only makes it seem younger, so each relay knows a time by which it had been made: meeting.claimedBy.

// claimVersion is above the newest claim's, by at least the time that is known to lie between them.
func (a *arbiter) claimVersion(m *meeting, dated mono.Time) uint64 {
	if m.claim.at == 0 {
		return a.Mesh.Version(dated, 0)
	}
	return max(a.Mesh.Version(dated, m.claim.at), m.claim.at+uint64(max(0, dated.Sub(m.claimedBy).Milliseconds())))
}

// claimAgeMs is zero unless the entry has the newest claim.
func (e *entry) claimAgeMs(now mono.Time) uint64 {
	if m := e.meeting; m.claim == (choice{e.speakerAt, e.ID}) {
		return uint64(max(0, now.Sub(m.claimedBy).Milliseconds()))
	}
	return 0
}

// noteClaimAge takes the age that an entry gave. If its claim has displaced a later one that was made here, that is made again.
func (a *arbiter) noteClaimAge(now mono.Time, fresh *entry, ageMs uint32, displaced choice) {
	m := fresh.meeting
	if ageMs == 0 || m.claim != (choice{fresh.speakerAt, fresh.ID}) {
		return
	}
	if made := now.Add(-time.Duration(ageMs) * time.Millisecond); made < m.claimedBy {
		m.claimedBy = made
		for _, w := range m.watches {
			if w.Records { // it dates pictures by the claim
				a.emit(w.tap, a.speakerEvent(m))
			}
		}
	}
	if own, rival := m.ownClaim, m.claim; displaced == own.choice && displaced != rival && m.claimedBy < own.asked {
		a.claimSpeaker(now, own.asked, media.KeyOf(m.name, own.source))
		if m.claim != rival {
			m.ownClaim.choice = m.claim
		}
	}
}
