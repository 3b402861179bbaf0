package cascade

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/backbone/mesh"
	"trunkline/internal/base/media"
	"trunkline/internal/edge/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A pin is a host's choice of speaker, or of no source for a floor that is free. Every relay with clients in the meeting repeats
// it in its count of them, so it outlives the host's relay and ends with the meeting.
//
// The floor still moves only by claims: the pinned source's home makes one, and the others make none.

const (
	// pinPatience is how long a pin may take to reach another relay, or the disk.
	pinPatience = 900 * time.Millisecond
	// longWait is when a request is late: by then its client may have gone elsewhere, and decided otherwise.
	longWait = 400 * time.Millisecond
	// widestSkew is how far apart two clocks can be that are each as near the right time as tokens need.
	widestSkew = 10 * time.Second
)

// pinning is a pin that has been made here, until another relay has it, or the disk.
type pinning struct {
	feed.PinFloor
	until  mono.Time
	sent   map[*neighbour]int64 // how far into its link's messages each has been sent it
	change int                  // the pinDisk's, that has it
}

func (m *meeting) floorEvent() feed.FloorChanged {
	if m.floor == 0 {
		return feed.FloorChanged{Meeting: m.name}
	}
	return feed.FloorChanged{Meeting: m.name, Source: m.floor, Pinned: m.floor == m.pin.source, Claim: m.claim.at}
}

// pinnedAgainst reports whether another source, which is live and in reach, has been pinned.
func (n *Node) pinnedAgainst(e *entry) bool {
	m := e.meeting
	pinned := m.entries.Get(entryKey{id: uint32(m.pin.source)})
	return pinned != nil && pinned != e && pinned.state != ended && !n.senderAbsent(pinned)
}

func (n *Node) pinFloor(now mono.Time, request feed.PinFloor) {
	m := n.meetings.Get(request.Meeting)
	if m != nil && request.Noise != 0 && n.pinOvertakes(m, request) {
		request.Done(false)
		return
	}
	if m != nil {
		n.makePin(now, m, n.datePin(now, m, request), now)
	}
	if request.Done != nil {
		n.pinnings = append(n.pinnings, &pinning{request, now.Add(pinPatience), map[*neighbour]int64{}, n.disk.wanted})
	}
}

// pinOvertakes reports whether another pin may have been made, and asked for, since a request.
func (n *Node) pinOvertakes(m *meeting, request feed.PinFloor) bool {
	switch {
	case m.pin.source == request.Source || m.pinnedBy <= request.Asked.Add(request.Noise):
		return false
	case m.pin == m.ownPin.choice:
		return m.ownPin.asked >= request.Asked.Add(-request.Noise)
	}
	return m.pin.at >= n.Mesh.Version(request.Asked.Add(-widestSkew), 0)
}

// datePin keeps the date of a request, so it loses to a later one that is not known here. It beats the pin that is,
// unless it is late and that may have been made since. Then it beats only those that were asked for here before it.
// A request with Noise has passed pinOvertakes instead.
func (n *Node) datePin(now mono.Time, m *meeting, request feed.PinFloor) choice {
	asked, beaten := cmp.Or(request.Asked, now), m.pin.at
	if request.Noise == 0 && now.Sub(asked) >= longWait && m.pinnedBy > asked {
		if asked < m.ownPin.asked {
			return choice{min(n.Mesh.Version(asked, 0), m.ownPin.at-1), request.Source}
		}
		beaten = m.ownPin.at
	}
	m.ownPin = askedChoice{choice{n.Mesh.Version(asked, beaten), request.Source}, asked}
	return m.ownPin.choice
}

// endPin lifts the pin of a source that has ended. That is dated just after the pin, so it loses to any later one, known here or not.
func (n *Node) endPin(now mono.Time, m *meeting, id protocol.SourceID) {
	if m.pin.source == id {
		n.makePin(now, m, choice{at: m.pin.at + 1}, m.pinnedBy)
	}
}

// endPinIfEnded lifts the pin of a source whose end was written without knowing of it. An end from before the pin does
// not count, since the source may be back. It was listed here if the pin was made here.
func (n *Node) endPinIfEnded(now mono.Time, m *meeting) {
	e := m.entries.Get(entryKey{id: uint32(m.pin.source)})
	if m.pin.source == 0 || e == nil || e.state != ended {
		return
	}
	endedAt := e.version
	if endedAt == weakestVersion {
		endedAt = n.Mesh.Version(e.expires.Add(-entryLife), 0)
	}
	if endedAt >= m.pin.at || m.pin == m.ownPin.choice {
		n.endPin(now, m, e.ID)
	}
}

// regionsOutOfReach may hide a meeting's clients and senders from this relay.
func (n *Node) regionsOutOfReach() mesh.RegionSet {
	regions := n.Mesh.Listed() &^ (1 << n.Mesh.Self().Region)
	for _, to := range n.neighbours {
		regions &^= to.leads
	}
	return regions
}

func (n *Node) makePin(now mono.Time, m *meeting, pin choice, madeBy mono.Time) {
	n.adoptPin(now, m, pin, madeBy)
	if m.clients() > 0 {
		n.writeTally(now, m)
	}
}

// settlePinning reports whether it has told the outcome. The entries of this turn must have been shared.
func (n *Node) settlePinning(now mono.Time, p *pinning) bool {
	m := n.meetings.Get(p.Meeting)
	holders := 0
	for _, to := range n.neighbours {
		if p.sent[to] == 0 && m != nil && n.hasSentPin(m, to) {
			p.sent[to] = to.Link.Queued()
		}
		if p.sent[to] != 0 && to.Link.Delivered() >= p.sent[to] {
			holders++
		}
	}
	safe := m != nil && holders >= n.holdersNeeded(m) && (!n.alone() || n.disk.saved >= p.change)
	if !safe && m != nil && now < p.until {
		return false
	}
	p.Done(safe)
	return true
}

// holdersNeeded is how many neighbours must have a pin before it is confirmed.
func (n *Node) holdersNeeded(m *meeting) int {
	switch keepers := m.lodged.keepers; {
	case n.alone():
		return 0
	case len(keepers) > 0 && keepers[0].OnTrunk():
		return len(keepers)
	default:
		return 1
	}
}

// hasSentPin counts only keepers, if there are any.
func (n *Node) hasSentPin(m *meeting, to *neighbour) bool {
	if len(m.lodged.keepers) > 0 {
		return slices.Contains(m.lodged.keepers, to) && m.lodged.pin == m.pin
	}
	for _, kind := range []entryKind{presenceEntry, tallyEntry} {
		if e := m.entries.Get(keyOf(kind, n.Mesh.Self())); e != nil && e.pin == m.pin && e.hasPin.has(to) {
			return true
		}
	}
	return false
}

// pinAgeMs is how long ago a pin was made, at least. One that is beaten has the age of the one that stands.
func (m *meeting) pinAgeMs(now mono.Time, pin choice) uint64 {
	if pin.at == 0 {
		return 0
	}
	return uint64(max(0, now.Sub(m.pinnedBy).Milliseconds()))
}

// hearPin takes another relay's pin. One that is ahead of this relay's own only by a fast clock has that dated again, after it.
func (n *Node) hearPin(now mono.Time, m *meeting, fresh choice, ageMs uint32) {
	madeBy, own := now.Add(-time.Duration(ageMs)*time.Millisecond), &m.ownPin
	stands := own.at != 0 && m.pin == own.choice && !m.lapsed && m.clients() > 0
	// No skew explains a wider gap. This machine may have slept, which makes its own pin seem young.
	ahead := fresh.after(own.choice) && fresh.at-own.at <= uint64(widestSkew.Milliseconds())
	// The end of this relay's pin has that pin's age, by a clock that may have run faster since.
	endsOwn := fresh == choice{at: own.at + 1}
	if stands && ahead && !endsOwn && madeBy < own.asked {
		own.at = fresh.at + 1
		n.makePin(now, m, own.choice, max(m.pinnedBy, own.asked))
		return
	}
	n.adoptPin(now, m, fresh, madeBy)
}

func (n *Node) adoptPin(now mono.Time, m *meeting, fresh choice, madeBy mono.Time) {
	if !fresh.after(m.pin) {
		return
	}
	before := m.floorEvent()
	m.pin, m.pinnedBy, m.lapsed = fresh, madeBy, false
	n.filePin(m.name, fresh)
	if m.floorEvent() != before {
		n.tell(m, m.floorEvent())
	}
	n.reportPin(now, m)
	n.updateKeptPin(now, m)
	n.endPinIfEnded(now, m)
	n.endPinIfLapsed(now, m)
	n.holdPin(now, m)
}

func (n *Node) reportPin(now mono.Time, m *meeting) {
	n.report(now, m, presenceEntry, m.clients())
	if n.reportsRegion(m) {
		n.writeTally(now, m)
	}
	n.lodgePin(now, m)
}

// holdPin claims the floor for a pinned source whose home this is, if it has gone elsewhere.
func (n *Node) holdPin(now mono.Time, m *meeting) {
	if m.pin.source != 0 && m.pin.source != m.floor {
		n.claimFloor(now, now, media.KeyOf(m.name, m.pin.source))
	}
}
