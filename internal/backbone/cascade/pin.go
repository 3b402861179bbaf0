package cascade

import (
	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
)

// A meeting's pin is kept in the ledger, which tells each relay that has a client or a recorder there. The floor still moves only by
// claims: the pinned source's home makes one, and the others make none.

// pin is the zero pin in a meeting that has none.
type pin struct {
	media.Pin
	version uint64
}

// SetPin takes a meeting's pin, until a call with version zero.
func (n *Node) SetPin(now mono.Time, meeting string, version uint64, choice media.Pin) {
	if n.pins[meeting] == (pin{choice, version}) {
		return
	}
	n.pins[meeting] = pin{choice, version}
	if version == 0 {
		delete(n.pins, meeting)
	}
	if m := n.meetings.Get(meeting); m != nil {
		n.changeScene(m)
		n.holdPin(now, m)
		n.tellSeats(m)
	}
}

// pinned is the listed source that the pin is on, or nil. Of a sender's several cameras it is a studio's that is on air, then one in reach, then one that does not yield, then the one that was named, then the newest.
func (a *arbiter) pinned(m *meeting) (best *entry) {
	p := a.pins[m.name]
	if p.Source == 0 && !p.IsScene() {
		return nil
	}
	better := func(e, than *entry) bool {
		if e.Studio.Yields != than.Studio.Yields {
			return than.Studio.Yields
		}
		if absent := a.senderAbsent(e); absent != a.senderAbsent(than) {
			return !absent
		}
		if e.yields != than.yields {
			return than.yields
		}
		return than.ID != p.Source && (e.ID == p.Source || choice{e.Since, e.ID}.after(choice{than.Since, than.ID}))
	}
	for _, e := range m.entries.All() {
		if e.source != nil && e.state != ended && (best == nil || better(e, best)) && p.Holds(e.ID, e.Kind, e.Participant, e.Since) {
			best = e
		}
	}
	return best
}

// pinnedAgainst reports whether a source is off air, or another, which is live and in reach, has been pinned.
func (a *arbiter) pinnedAgainst(e *entry) bool {
	pinned := a.pinned(e.meeting)
	return a.offAir(e) || pinned != nil && pinned != e && !a.senderAbsent(pinned)
}

// holdPin claims the floor for a pinned source whose home this is, if it has gone elsewhere. It tells the taps if the active speaker's pin has come or gone.
func (a *arbiter) holdPin(now mono.Time, m *meeting) {
	if e := a.pinned(m); e != nil && e.ID != m.activeSpeaker {
		a.claimSpeaker(now, now, media.KeyOf(m.name, e.ID))
	}
	a.fillFloor(now, m)
	if told := a.speakerEvent(m); m.speakerPinned != told.Pinned || m.speakerOffAir != (told.Source != m.activeSpeaker) {
		a.tellSpeaker(m)
	}
}

func (a *arbiter) speakerIsPinned(m *meeting) bool {
	e := a.pinned(m)
	return e != nil && e.ID == m.activeSpeaker
}

func (a *arbiter) tellSpeaker(m *meeting) {
	event := a.speakerEvent(m)
	m.speakerPinned, m.speakerOffAir = event.Pinned, event.Source != m.activeSpeaker
	a.tell(m, event)
}

// speakerEvent names nobody who is off air.
func (a *arbiter) speakerEvent(m *meeting) feed.ActiveSpeakerChanged {
	if holder := m.holder(); m.activeSpeaker == 0 || holder != nil && a.offAir(holder) {
		return feed.ActiveSpeakerChanged{Meeting: m.name}
	}
	return feed.ActiveSpeakerChanged{Meeting: m.name, Source: m.activeSpeaker, Pinned: a.speakerIsPinned(m), Claim: m.claim.at, Since: m.claimedBy}
}
