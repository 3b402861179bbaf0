package cascade

import (
	"cmp"
	"time"

	"trunkline/internal/cluster"
	"trunkline/internal/feed"
	"trunkline/internal/link"
	"trunkline/internal/media"
	"trunkline/internal/mesh"
	"trunkline/internal/mono"
	"trunkline/internal/pack"
	"trunkline/internal/units"
	"trunkline/protocol"
)

// The directory is soft state. An entry is written only by its home, the newest wins, and it
// expires unless its home renews it. A relay has every entry of its own region.
const (
	entryLife    = 20 * time.Second
	entryRenewal = 6 * time.Second
)

// entryKey names a source, or with presence a relay's count of clients.
type entryKey struct {
	presence bool
	id       uint32
}

type state uint8

const (
	live  state = iota
	lost        // the sender's connection is gone, but it may resume
	ended       // kept until it expires, so that an older copy cannot revive it
)

// listing is what an entry says.
type listing struct {
	feed.Source
	state   state
	floorAt uint64 // the version of its newest claim to the floor
	clients int
	pin     pin
}

// driftsTo reports whether next differs only in rates, and in none by more than half. Every keyframe
// moves a rate a little, and nobody is waiting to hear of that.
func (l listing) driftsTo(next listing) bool {
	for layer, rate := range next.Rates {
		if 2*max(rate, l.Rates[layer]) > 3*min(rate, l.Rates[layer]) {
			return false
		}
	}
	l.Rates = next.Rates
	return l == next
}

type entry struct {
	key     entryKey
	meeting *meeting
	listing
	home    *mesh.Relay
	version uint64
	expires mono.Time
	born    mono.Time // no packet of this incarnation can have come here sooner

	told    peerSet // who has this version
	current peerSet // who has this listing, in any version and but for drift
	source  *source
	tap     Tap // which has the sender, at its home
}

func (e *entry) compare(other *entry) int {
	return cmp.Or(cmp.Compare(e.Incarnation, other.Incarnation), cmp.Compare(e.version, other.version), cmp.Compare(e.home.ID, other.home.ID))
}

func (e *entry) untell(peer *neighbour) {
	e.told.remove(peer)
	e.current.remove(peer)
}

func (n *Node) ownEntry(key media.SourceKey) *entry {
	if s := n.sources.Get(key); s != nil && s.entry != nil && s.entry.home == n.Mesh.Self() {
		return s.entry
	}
	return nil
}

func (n *Node) publish(now mono.Time, tap Tap, described feed.Source) {
	m, key := n.meeting(described.Meeting), entryKey{id: uint32(described.ID)}
	fresh := listing{Source: described}
	if old := m.entries.Get(key); old != nil && old.state != ended {
		fresh.floorAt = old.floorAt
	}
	if e := n.originate(now, m, key, fresh); e != nil {
		e.tap = tap
	}
}

func (n *Node) unpublish(now mono.Time, request feed.Unpublish) {
	if e := n.ownEntry(request.Source); e != nil && e.Incarnation == request.Incarnation && e.state != ended {
		last := e.listing
		if last.state = lost; request.Ended {
			last.state = ended
		}
		n.originate(now, e.meeting, e.key, last)
		if request.Ended && e.meeting.pin.source == e.ID {
			n.pinFloor(now, feed.PinFloor{Meeting: e.meeting.name})
		}
	} else if request.Ended && (e == nil || e.Incarnation < request.Incarnation) {
		// It has ended before it sent anything here. The entry from its last home must end too.
		last := feed.Source{Meeting: request.Meeting, ID: request.Source.ID, Incarnation: request.Incarnation}
		n.originate(now, n.meeting(request.Meeting), entryKey{id: uint32(last.ID)}, listing{Source: last, state: ended})
	}
}

// originate writes an entry of this relay's own. It returns nil if a later incarnation is known.
func (n *Node) originate(now mono.Time, m *meeting, key entryKey, says listing) *entry {
	var last uint64
	if old := m.entries.Get(key); old != nil {
		last = old.version
	}
	return n.update(now, &entry{
		key: key, meeting: m, listing: says, home: n.Mesh.Self(), version: n.Mesh.Version(now, last),
		expires: now.Add(entryLife), born: now,
	})
}

// update takes a version of an entry. It returns the entry, or nil if it has a newer version.
func (n *Node) update(now mono.Time, fresh *entry) *entry {
	m := fresh.meeting
	e := m.entries.Get(fresh.key)
	if e == nil {
		e = &entry{key: fresh.key, meeting: m}
		if !e.key.presence {
			s := n.source(media.KeyOf(m.name, fresh.ID))
			if s.entry != nil {
				return nil // two meetings' sources share a key, and the first keeps it
			}
			if s.meeting != m.name {
				s.wants = nil // of another meeting with the same key, which could never take them back
			}
			e.source, s.entry, s.meeting = s, e, m.name
		}
		m.entries.Set(e.key, e)
	} else if order := fresh.compare(e); order < 0 {
		return nil
	} else if order == 0 {
		return e
	}
	if e.home == nil || e.Incarnation != fresh.Incarnation {
		e.born = fresh.born
	}
	changed := e.listing != fresh.listing || e.home != fresh.home
	if e.home != fresh.home || !e.driftsTo(fresh.listing) {
		e.current = peerSet{}
	}
	e.listing, e.home, e.version, e.expires, e.told = fresh.listing, fresh.home, fresh.version, fresh.expires, peerSet{}
	n.staleEntries.Set(e, struct{}{})
	if changed && e.source != nil {
		n.relist(now, e.source)
		n.judgeFloor(now, m, e)
	}
	return e
}

func (n *Node) tendEntry(now mono.Time, e *entry) {
	if e.home == n.Mesh.Self() && e.state == live && e.expires.Sub(now) <= entryLife-entryRenewal {
		n.originate(now, e.meeting, e.key, e.listing)
	} else if now >= e.expires {
		n.dropEntry(now, e)
	}
}

func (n *Node) dropEntry(now mono.Time, e *entry) {
	e.meeting.entries.Delete(e.key)
	n.staleEntries.Delete(e)
	if s := e.source; s != nil {
		e.state = ended
		n.relist(now, s)
		n.judgeFloor(now, e.meeting, e)
		s.entry = nil
	}
}

// shareEntry sends an entry to each neighbour that should have it from this relay.
func (n *Node) shareEntry(now mono.Time, e *entry) {
	self := n.Mesh.Self()
	var message pack.Writer
	for _, to := range n.neighbours {
		if e.told.has(to) || to.Relay == e.home {
			continue
		}
		if e.home.Region == self.Region && !to.OnTrunk() {
			if e.home != self && n.Mesh.Hears(e.home, to.Relay) {
				continue
			}
		} else if e.meeting.interestOf(to).theirs&(1<<e.home.Region) == 0 {
			continue
		}
		if message == nil {
			message = e.marshal(now)
		}
		// Renewals, drifting rates and head counts ride with the heartbeats.
		to.Link.SendMessage(message, link.Urgency(!e.key.presence && !e.current.has(to)))
		e.told.add(to)
		e.current.add(to)
	}
}

func (e *entry) marshal(now mono.Time) pack.Writer {
	w := pack.Writer{kindEntry}.Text(e.meeting.name).Uint32(uint32(e.home.ID)).Uint(e.version).
		Byte(byte(max(0, e.expires.Sub(now)) / tick)).Byte(byte(e.state)).Bool(e.key.presence)
	if e.key.presence {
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
	fresh.state, fresh.key.presence = state(r.Byte()), r.Bool()
	if fresh.key.presence {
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
	if !r.OK() || fresh.home == nil || fresh.home == n.Mesh.Self() || !n.keeps(n.meetings.Get(name), fresh.home.Region) {
		return
	}
	fresh.meeting, fresh.key.id = n.meeting(name), cmp.Or(uint32(fresh.ID), uint32(fresh.home.ID))
	n.update(now, &fresh)
	n.adoptPin(now, fresh.meeting, fresh.pin)
}
