package cascade

import (
	"slices"
	"time"

	"trunkline/internal/feed"
	"trunkline/internal/media"
	"trunkline/internal/mono"
	"trunkline/internal/ordered"
	"trunkline/internal/pack"
	"trunkline/internal/wire"
	"trunkline/protocol"
)

// countEvery limits how often a relay reports its clients, and how often the total changes.
const countEvery = 2 * time.Second

// meeting is what a relay knows of one meeting that it serves, carries, or has in its region.
type meeting struct {
	name    string
	watches []watch
	entries ordered.Map[entryKey, *entry]

	// A relay that serves a meeting asks the next hop towards each other region for the entries
	// from there, so they travel on the same trees as media, and only where they are wanted.
	interests []*interest
	regions   regionSet // of interest to this relay or to one behind it

	floor   protocol.SourceID
	floorAt uint64 // the newest claim; a source that had the floor before never gets it back unasked
	pin     pin
	count   int
	countAt mono.Time
}

type regionSet uint32

const allRegions regionSet = 1<<wire.MaxRegions - 1

type watch struct {
	tap Tap
	feed.Watch
}

// interest is the regions whose entries a neighbour wants from this relay, and this relay from it.
type interest struct {
	peer         *neighbour
	theirs, mine regionSet
	asked        uint32 // theirs, in its own numbers
}

func (n *Node) meeting(name string) *meeting {
	m := n.meetings.Get(name)
	if m == nil {
		m = &meeting{name: name}
		n.meetings.Set(name, m)
	}
	return m
}

func (m *meeting) interestOf(peer *neighbour) interest {
	for _, i := range m.interests {
		if i.peer == peer {
			return *i
		}
	}
	return interest{peer: peer}
}

func (m *meeting) setInterest(fresh interest) {
	m.interests = slices.DeleteFunc(m.interests, func(i *interest) bool { return i.peer == fresh.peer })
	if fresh.mine != 0 || fresh.asked != 0 {
		m.interests = append(m.interests, &fresh)
	}
}

func (m *meeting) forget(peer *neighbour) {
	m.setInterest(interest{peer: peer})
	for _, e := range m.entries.All() {
		e.untell(peer)
	}
}

func (m *meeting) floorLayers() (layers media.LayerSet) {
	for _, w := range m.watches {
		layers |= w.FloorLayers
	}
	return layers
}

func (m *meeting) clients() (clients int) {
	for _, w := range m.watches {
		clients += w.Clients
	}
	return clients
}

func (n *Node) tell(m *meeting, event feed.Event) {
	for _, w := range m.watches {
		n.emit(w.tap, event)
	}
}

func (n *Node) watch(now mono.Time, tap Tap, request feed.Watch) {
	m := n.meeting(request.Meeting)
	before := m.floorLayers()
	i := slices.IndexFunc(m.watches, func(w watch) bool { return w.tap == tap })
	switch {
	case request.Clients <= 0 && i >= 0:
		m.watches = slices.Delete(m.watches, i, i+1)
		n.staleMeetings.Set(m.name, m)
		for _, s := range n.sources.All() {
			if s.meeting == m.name {
				n.setWant(now, s, tap, 0)
			}
		}
	case i >= 0:
		m.watches[i].Watch = request
	case request.Clients > 0:
		if len(m.watches) == 0 {
			n.dropDoubtful(now, m)
		}
		n.greet(now, tap, m)
		m.watches = append(m.watches, watch{tap, request})
		n.staleMeetings.Set(m.name, m)
	}
	if m.floorLayers() != before {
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
		if m.regions != allRegions && e.home.Region == n.Mesh.Self().Region && (e.state == lost || e.state == live && !n.Mesh.Reachable(e.home)) {
			n.dropEntry(now, e)
		}
	}
}

// greet tells a new tap all that is known.
func (n *Node) greet(now mono.Time, tap Tap, m *meeting) {
	for _, e := range m.entries.All() {
		if e.source == nil || e.state == ended {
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
	if m.floor != 0 {
		n.emit(tap, m.floorEvent())
	}
	if m.count != 0 {
		n.emit(tap, feed.CountChanged{Meeting: m.name, Count: m.count})
	}
}

func (n *Node) receiveInterest(from *neighbour, r *pack.Reader) {
	if name, asked := r.Text(), uint32(r.Uint()); r.OK() {
		n.noteInterest(n.meeting(name), from, asked)
	}
}

func (n *Node) noteInterest(m *meeting, from *neighbour, asked uint32) {
	changed, regions := m.interestOf(from), regionSet(from.Regions(asked))
	// It may have dropped the entries that it no longer wants.
	for _, e := range m.entries.All() {
		if changed.theirs&^regions&(1<<e.home.Region) != 0 {
			e.untell(from)
		}
	}
	changed.theirs, changed.asked = regions, asked
	m.setInterest(changed)
	n.staleMeetings.Set(m.name, m)
}

// shareInterest passes the combined interest on, and has every entry looked at again.
func (n *Node) shareInterest(now mono.Time, m *meeting) {
	m.regions = m.wantedBesides(nil)
	for _, to := range n.neighbours {
		wanted := m.wantedBesides(to)
		changed := m.interestOf(to)
		before := changed.mine
		changed.mine = 0
		for region := range wire.MaxRegions {
			if wanted&(1<<region) != 0 && n.Mesh.LeadsTo(to.Peer, region) {
				changed.mine |= 1 << region
			}
		}
		if changed.mine != before {
			m.setInterest(changed)
			to.Link.SendMessage(pack.Writer{kindInterest}.Text(m.name).Uint(uint64(changed.mine)), changed.mine&^before != 0)
		}
	}
	for _, e := range m.entries.All() {
		if n.keeps(m, e.home.Region) {
			n.staleEntries.Set(e, struct{}{})
		} else {
			n.dropEntry(now, e)
		}
	}
}

// wantedBesides is the interest of the taps and of all neighbours but one.
func (m *meeting) wantedBesides(peer *neighbour) (regions regionSet) {
	if len(m.watches) > 0 {
		return allRegions
	}
	for _, i := range m.interests {
		if i.peer != peer {
			regions |= i.theirs
		}
	}
	return regions
}

// keeps reports whether this relay holds a meeting's entries from a region.
func (n *Node) keeps(m *meeting, region int) bool {
	return region == n.Mesh.Self().Region || m != nil && m.regions&(1<<region) != 0
}

func (n *Node) tendMeeting(now mono.Time, m *meeting) {
	n.holdPin(now, m)
	if now.Sub(m.countAt) >= countEvery {
		m.countAt = now
		n.count(now, m)
		for _, e := range m.entries.All() {
			n.tendEntry(now, e)
		}
	}
	if len(m.watches) == 0 && len(m.interests) == 0 && m.entries.Len() == 0 {
		n.meetings.Delete(m.name)
	}
}

// count reports this relay's clients, and adds up those of all relays.
func (n *Node) count(now mono.Time, m *meeting) {
	key := entryKey{presence: true, id: uint32(n.Mesh.Self().ID)}
	var reported listing
	if own := m.entries.Get(key); own != nil {
		reported = own.listing
	}
	if clients := m.clients(); clients != reported.clients || clients > 0 && m.pin != reported.pin {
		reported.clients, reported.state, reported.pin = clients, live, m.pin
		if clients == 0 {
			reported.state = ended
		}
		n.originate(now, m, key, reported)
	}
	total := 0
	for _, e := range m.entries.All() {
		if n.Mesh.Reachable(e.home) {
			total += e.clients
		}
	}
	if total != m.count {
		m.count = total
		n.tell(m, feed.CountChanged{Meeting: m.name, Count: total})
	}
}

func (n *Node) takeFloor(now mono.Time, key media.SourceKey) {
	if e := n.ownEntry(key); e != nil && e.state == live && !n.pinnedAgainst(e) {
		claim := e.listing
		claim.floorAt = n.Mesh.Version(now, e.meeting.floorAt)
		n.originate(now, e.meeting, e.key, claim)
	}
}

// judgeFloor takes a changed entry into account. The newest claim wins, then the highest id.
func (n *Node) judgeFloor(now mono.Time, m *meeting, e *entry) {
	floor := m.floor
	if e.floorAt > m.floorAt || e.floorAt == m.floorAt && e.floorAt != 0 && e.ID > floor {
		m.floorAt, floor = e.floorAt, e.ID
	}
	if e.ID == floor && e.state == ended {
		floor = 0
	}
	if floor == m.floor {
		return
	}
	if old := n.sources.Get(media.KeyOf(m.name, m.floor)); old != nil {
		old.floorUntil = now.Add(floorLinger)
	}
	m.floor = floor
	n.tell(m, m.floorEvent())
	for _, to := range n.neighbours {
		to.reallocate = to.reallocate || !to.roomy
	}
	if floor != 0 && e.home == n.Mesh.Self() {
		n.openFloor(e.source)
	}
}
