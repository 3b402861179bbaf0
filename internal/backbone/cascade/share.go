package cascade

import (
	"time"

	"trunkline/internal/backbone/link"
	"trunkline/internal/base/media"
	"trunkline/internal/base/pack"
	"trunkline/internal/base/units"
	"trunkline/internal/config/cluster"
	"trunkline/internal/edge/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// cutAfter outlasts the time between the first and the last relay of a region noticing a crash.
const cutAfter = link.LocalHeartbeat * 5 / 4

// tendFlooding floods this relay's entries while it lacks a link to some relay of its part.
func (n *Node) tendFlooding(now mono.Time) {
	if n.Mesh.HearsItsPart() {
		n.cutSince = 0
	} else if n.cutSince == 0 {
		n.cutSince = now
	}
	was := n.flooding
	if n.flooding = n.cutSince != 0 && now.Sub(n.cutSince) >= cutAfter; was == n.flooding {
		return
	}
	for _, m := range n.tended.All() {
		for _, e := range m.entries.All() {
			if e.home == n.Mesh.Self() && e.flooded != n.flooding {
				n.originate(now, m, e.key, e.listing)
			}
		}
	}
}

// shareEntry sends an entry to each neighbour that should have it from this relay.
func (n *Node) shareEntry(now mono.Time, e *entry) {
	wanting := e.meeting.wanting(e.home.Region)
	if e.home == n.Mesh.Self() && e.meeting.searched != 0 {
		e.heralded = false // its region is known
	}
	var message pack.Writer
	for _, to := range n.neighbours {
		owed := !e.told.has(to) && to.Relay != e.home && n.owes(to, e, wanting.has(to) || n.heralds(e, to)) && !n.holdsBack(now, e, to)
		if !owed && (!e.recalled || to.OnTrunk()) {
			continue
		}
		if message == nil {
			message = e.marshal(now)
		}
		// Renewals, drifting rates and head counts ride with the heartbeats.
		counts := e.key.kind == presenceEntry || e.key.kind == tallyEntry
		to.Link.SendMessage(message, link.Urgency(!counts && !e.current.has(to)))
		if owed {
			e.told.add(to)
			e.current.add(to)
		} else {
			e.untell(to)
		}
	}
	e.recalled = false
}

func (n *Node) owes(to *neighbour, e *entry, wanted bool) bool {
	switch self := n.Mesh.Self(); {
	case to.OnTrunk() || e.home.Region != self.Region:
		return wanted && e.key.kind != presenceEntry
	case e.home == self:
		return wanted || e.flooded
	case !n.Mesh.Reachable(e.home):
		return wanted
	}
	return e.flooded && !n.Mesh.Hears(e.home, to.Relay)
}

// keeps reports whether this relay is to hold an entry of a meeting, which may be nil.
func (n *Node) keeps(m *meeting, e *entry) bool {
	self := n.Mesh.Self()
	return e.home == self || e.flooded && e.home.Region == self.Region || m != nil && m.regions.Has(e.home.Region)
}

// dropOlder forgets what a meeting, which may be nil, has from before a version that is not kept.
func (n *Node) dropOlder(now mono.Time, m *meeting, fresh *entry) {
	if m == nil {
		return
	}
	if old := m.entries.Get(fresh.key); old != nil && old.home != n.Mesh.Self() && fresh.compare(old) > 0 {
		n.dropEntry(now, old)
	}
}

func (e *entry) marshal(now mono.Time) pack.Writer {
	w := pack.Writer{kindEntry}.Text(e.meeting.name).Uint32(uint32(e.home.ID)).Uint(e.version).
		Byte(byte(max(0, e.expires.Sub(now)) / tick)).Byte(byte(e.state)).Byte(byte(e.key.kind)).Bool(e.flooded).Bool(e.heralded)
	if e.key.kind != sourceEntry {
		if w = w.Uint(uint64(e.clients)); e.pin.at != 0 {
			w = w.Uint(e.pin.at).Uint32(uint32(e.pin.source))
		}
		return w
	}
	w = w.Uint32(uint32(e.ID)).Uint(uint64(e.Incarnation)).Byte(byte(e.Kind)).Byte(byte(e.Codec)).
		Text(e.Participant).Text(e.Name).Uint(e.floorAt).Uint(uint64(min(now.Sub(e.born), entryLife) / time.Millisecond))
	for _, rate := range e.Rates {
		w = w.Uint(uint64(rate))
	}
	if e.Kind == media.Microphone {
		w = appendVoice(w, &e.Voice)
	}
	return w
}

func (n *Node) receiveEntry(now mono.Time, r *pack.Reader) {
	name := r.Text()
	fresh := entry{home: n.Mesh.Relay(cluster.RelayID(r.Uint32())), version: r.Uint(), expires: now.Add(time.Duration(r.Byte()) * tick)}
	fresh.state, fresh.key.kind, fresh.flooded, fresh.heralded = state(r.Byte()), entryKind(r.UintUpTo(uint64(listenerEntry))), r.Bool(), r.Bool()
	if fresh.key.kind != sourceEntry {
		if fresh.clients = int(uint32(r.Uint())); len(r.Rest()) > 0 {
			fresh.pin = pin{r.Uint(), protocol.SourceID(r.Uint32())}
		}
	} else {
		fresh.Source = feed.Source{
			Meeting: name, ID: protocol.SourceID(r.Uint32()), Incarnation: uint32(r.Uint()),
			Kind: media.Kind(r.Byte()), Codec: media.Codec(r.Byte()), Participant: r.Text(), Name: r.Text(),
		}
		fresh.floorAt, fresh.born = r.Uint(), now.Add(-time.Duration(uint16(r.Uint()))*time.Millisecond)
		for layer := range fresh.Rates {
			fresh.Rates[layer] = units.Rate(uint32(r.Uint()))
		}
		if fresh.Kind == media.Microphone {
			fresh.Voice = readVoice(r)
		}
	}
	// An entry of this relay's own can only be from before it restarted.
	if !r.OK() || fresh.home == nil || fresh.home == n.Mesh.Self() {
		return
	}
	if fresh.key.id = uint32(fresh.ID); fresh.key.kind != sourceEntry {
		fresh.key = keyOf(fresh.key.kind, fresh.home)
	}
	m := n.meetings.Get(name)
	if m != nil && fresh.heralded && !n.keeps(m, &fresh) {
		n.wantAWhile(now, m, 1<<fresh.home.Region)
	}
	if !n.keeps(m, &fresh) {
		n.dropOlder(now, m, &fresh)
		return
	}
	fresh.meeting = n.meeting(name)
	n.find(fresh.meeting, 1<<fresh.home.Region)
	n.update(now, &fresh)
	n.adoptPin(now, fresh.meeting, fresh.pin)
}
