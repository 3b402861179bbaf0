package cascade

import (
	"slices"

	"trunkline/internal/backbone/mesh"
	"trunkline/internal/base/inspect"
	"trunkline/internal/base/media"
	"trunkline/internal/base/ordered"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// meeting is what a relay knows of one meeting that it serves, carries, or has in its region.
type meeting struct {
	name    string
	watches []watch
	entries ordered.Map[entryKey, *entry]
	// gone is the last edition of each source that has expired while the meeting had clients here. It lasts as long as
	// the meeting, so no older one can list the source to them again, however late it comes.
	gone map[entryKey]remains

	interests []interest
	regions   mesh.RegionSet // whose entries this relay wants, for itself or for one behind it
	writes    bool           // as its region has been told
	found     mesh.RegionSet // have written for it; none is dropped while the meeting lasts
	searched  mesh.RegionSet // have answered this relay's search, or that of a neighbour
	searchAt  mono.Time      // when that search began

	orphaned      mesh.RegionSet // see wantAWhile
	orphanedUntil mono.Time

	activeSpeaker protocol.SourceID
	claim         choice // the newest; a source that was the active speaker before never gets it back unasked
	standIn       choice // the last of those claims that stood in: see listing.standsIn
	heads         headCount
	moves         moves
	sweptAt       mono.Time // its entries were last renewed or expired

	claimedBy     mono.Time   // when claim had been made, at the latest
	ownClaim      askedChoice // of those made here, the last to be asked for
	speakerPinned bool        // as the taps were told
	speakerOffAir bool        // so they were told of nobody
}

type watch struct {
	tap Tap
	feed.Watch
}

func (m *meeting) speakerLayers() (layers media.LayerSet) {
	for _, w := range m.watches {
		layers |= w.SpeakerLayers
	}
	return layers
}

func (m *meeting) clients() (clients int) {
	for _, w := range m.watches {
		clients += w.Clients
	}
	return clients
}

// attended reports whether anybody but a recorder watches.
func (m *meeting) attended() bool {
	return slices.ContainsFunc(m.watches, func(w watch) bool { return !w.Records })
}

func (m *meeting) recorded() bool {
	return slices.ContainsFunc(m.watches, func(w watch) bool { return w.Records })
}

func (n *Node) watch(now mono.Time, tap Tap, request feed.Watch) {
	m := n.meeting(request.Meeting)
	before, had := m.speakerLayers(), m.attended()
	i := slices.IndexFunc(m.watches, func(w watch) bool { return w.tap == tap })
	var last feed.Watch
	if i >= 0 {
		last = m.watches[i].Watch
	}
	m.tendMoves(now, n.Mesh.Apart())
	m.moves.note(last, request)
	switch {
	case !request.Open() && i >= 0:
		m.watches = slices.Delete(m.watches, i, i+1)
		n.staleMeetings.Set(m.name, m)
		for _, s := range n.sources.All() {
			if s.meeting == m.name {
				n.setWant(now, s, tap, 0)
			}
		}
	case i >= 0:
		m.watches[i].Watch = request
	case request.Open():
		if len(m.watches) == 0 {
			n.dropDoubtful(now, m)
			m.heads = headCount{since: now, lossAt: n.Mesh.LastLoss()}
		}
		n.greet(now, tap, m)
		if request.Records {
			n.recallVoices(tap, m)
		}
		m.watches = append(m.watches, watch{tap, request})
		n.staleMeetings.Set(m.name, m)
	}
	if has := m.attended(); has != had {
		n.OnChange(inspect.Change{Meeting: m.name, Here: has})
	}
	if request.Open() {
		n.emit(tap, n.farthest(m))
	}
	if m.speakerLayers() != before {
		for _, e := range m.entries.All() {
			if e.source != nil {
				n.touch(e.source)
			}
		}
	}
}

// dropDoubtful forgets the sources that have left this region for one that this relay did not
// follow, since they may have ended there.
func (n *Node) dropDoubtful(now mono.Time, m *meeting) {
	for _, e := range m.entries.All() {
		if m.regions != mesh.AllRegions && e.home.Region == n.Mesh.Self().Region && (e.state == lost || e.state == live && !n.Mesh.Reachable(e.home)) {
			spoke := e.ID == m.activeSpeaker
			n.dropEntry(now, e)
			if spoke {
				n.rejudgeSpeaker(now, m) // the others may never have heard of its claim
			}
		}
	}
}

// greet tells a new tap all that is known.
func (n *Node) greet(now mono.Time, tap Tap, m *meeting) {
	if n.pins[m.name].version != 0 {
		n.emit(tap, n.sceneEvent(m))
	}
	for _, e := range m.entries.All() {
		if e.source == nil || e.source.announced.ID == 0 {
			continue
		}
		n.emit(tap, e.source.announced)
		for layer := range protocol.Layer(protocol.LayerCount) {
			n.assemble(now, e.source, layer)
			if frames := e.source.frames(layer); len(frames.Recent) > 0 {
				n.emit(tap, frames)
			}
		}
	}
	if m.activeSpeaker != 0 {
		n.emit(tap, n.speakerEvent(m))
	}
	if m.heads.total != 0 {
		n.emit(tap, feed.CountChanged{Meeting: m.name, Count: m.heads.total})
	}
}

func (n *Node) tendMeeting(now mono.Time, m *meeting) {
	n.holdPin(now, m)
	for _, e := range m.entries.All() {
		n.adoptMislaid(now, m, e.mislaid)
		if e.Encoder && e.state == live && e.home == n.Mesh.Self() {
			n.tendEncoder(now, e)
		}
		if e.source != nil && e.state == live && e.home == n.Mesh.Self() {
			n.tendAhead(now, e)
		}
	}
	asked := n.tendSearch(now, m)
	n.tendCount(now, m)
	if now.Sub(m.sweptAt) >= countEvery {
		m.sweptAt = now
		for _, e := range m.entries.All() {
			n.tendEntry(now, e)
		}
	}
	if m.orphaned != 0 && now >= m.orphanedUntil {
		m.orphaned = 0
		n.shareInterest(now, m)
	}
	if len(m.watches) == 0 && m.entries.Len() == 0 && m.orphaned == 0 && !asked {
		n.tended.Delete(m.name)
		if len(m.interests) == 0 {
			n.meetings.Delete(m.name)
		}
	}
}
