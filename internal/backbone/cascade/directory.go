package cascade

import (
	"cmp"
	"math"
	"time"

	"trunkline/internal/backbone/mesh"
	"trunkline/internal/base/cluster"
	"trunkline/internal/base/inspect"
	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
)

// The directory is soft state. An entry is written only by its home, the newest wins, and it
// expires unless its home renews it. It goes only to the relays that have an interest in it.
const (
	entryLife    = 20 * time.Second
	entryRenewal = 6 * time.Second
)

// ResumeWithin is how long a source outlives its sender's connection.
const ResumeWithin = entryLife

// directory keeps each meeting's entries, and shares them with the relays that want them.
type directory struct {
	*tables
	observer         observer
	started          uint64    // as a version
	partitionedSince mono.Time // when this relay was first seen to lack a link within its part, or zero
	flooding         bool
	bearings         bearings
	reach            reach
}

// observer acts on a directory's news.
type observer interface {
	noteListing(mono.Time, *entry)
	confirmReturn(*source)
}

type entryKind uint8

const (
	sourceEntry   entryKind = iota
	presenceEntry           // a relay's clients; it stays in its region
	tallyEntry              // a region's clients; any of its relays may become the home
	listenerEntry           // see Listen
	oldPinEntry             // only early releases wrote it
	seatEntry               // see Sit
)

type entryKey struct {
	kind entryKind
	id   uint32 // of the source, the seat, the region or the relay
}

// keyOf names an entry that is not a source's or a seat's.
func keyOf(kind entryKind, home *mesh.Relay) entryKey {
	if kind == tallyEntry {
		return entryKey{kind, uint32(home.Region)}
	}
	return entryKey{kind, uint32(home.ID)}
}

type state uint8

const (
	live  state = iota
	lost        // the sender's connection is gone, but it may resume
	ended       // passed on until it expires; see meeting.gone
)

// listing is what an entry says.
type listing struct {
	feed.Source
	state     state
	speakerAt uint64 // the version of its newest claim to the floor
	yields    bool   // an encoder that is silent, or whose home drains
	ahead     bool   // it takes the speaker's tree
	// standsIn says that its claim, or a count's vacated one, is an encoder's, which no pin has called for.
	standsIn bool
	census
	vacated choice // see meeting.vacated
	mislaid choice // see meeting.mislaid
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
	born    mono.Time // about when this incarnation began, or was listed again after an end
	// flooded says that its home lacks a link to some relay of its part. Then the whole region gets
	// it, since any relay may have to pass it on, or carry its media.
	flooded bool
	// recalled says that the last version was flooded and this one is not. Its home tells the whole
	// region once more, or a relay that does not follow the meeting would keep the last and never hear of its end.
	recalled bool
	heralded bool // see heralds
	doubt    doubt
	via      *mesh.Peer // the link towards its home; see inquiry
	// forbidden is the edition that it had when a host last ruled against it. See Forbid.
	forbidden edition
	lapsed    bool // it has been dropped with no word of its end
	// backAt is when a source that had gone came back from another home, until that home has vouched for it. The first
	// home's news of an end can overtake the second's entries, which may have been followed by an end of their own.
	backAt mono.Time
	// Of a count: when this version's home was first found out of reach, and whether it was at the last look.
	lostAt     mono.Time
	outOfReach bool

	told    peerSet // who has this version
	current peerSet // who has this listing, in any version and but for drift
	source  *source
	stated  *inspect.Source // what OnChange has been told is here
	noted   *state          // what OnSender has been told of
	tap     Tap             // which has the sender, at its home
}

// edition orders the versions of an entry.
type edition struct {
	incarnation uint32
	version     uint64
	home        cluster.RelayID
}

func (e *entry) edition() edition { return edition{e.Incarnation, e.version, e.home.ID} }

func (e *entry) compare(to edition) int {
	return cmp.Or(cmp.Compare(e.Incarnation, to.incarnation), cmp.Compare(e.version, to.version), cmp.Compare(e.home.ID, to.home))
}

func (e *entry) untell(peer *neighbour) {
	e.told.remove(peer)
	e.current.remove(peer)
}

func (e *entry) beginsWith(fresh *entry) bool {
	return e.home == nil || e.state == ended || e.Incarnation != fresh.Incarnation
}

// outdate forgets who has what a new version changes.
func (e *entry) outdate(fresh *entry) {
	if e.home != fresh.home || !e.driftsTo(fresh.listing) {
		e.current = peerSet{}
	}
}

func (d *directory) publish(now mono.Time, tap Tap, described feed.Source) {
	m, key := d.meeting(described.Meeting), entryKey{id: uint32(described.ID)}
	fresh := listing{Source: described}
	old := m.entries.Get(key)
	if old != nil && old.state != ended {
		fresh.speakerAt, fresh.standsIn, fresh.yields, fresh.ahead, fresh.Since = old.speakerAt, old.standsIn, old.yields, old.ahead, old.Since
	} else {
		var newest uint64
		for _, other := range m.entries.All() {
			newest = max(newest, other.Since)
		}
		// A sender that resumes may be here before its entry is, so it gives its date back.
		fresh.Since = min(cmp.Or(described.Since, math.MaxUint64), d.Mesh.Version(now, newest))
	}
	d.dateSpeech(now, &fresh.Voice, old)
	moved := described.Incarnation > 1 && (old == nil || old.home != d.Mesh.Self() || old.heralded)
	if e := d.originate(now, m, key, fresh); e != nil {
		e.tap, e.heralded = tap, moved
	} else if m.lastSender(key).IsNot(described.Sender()) {
		d.displace(tap, &described)
	}
}

func (d *directory) unpublish(now mono.Time, request feed.Unpublish) {
	if e := d.ownEntry(request.Source); e != nil && e.Incarnation == request.Incarnation && e.state != ended && !e.isAnothers(request.Sender) {
		last := e.listing
		last.state = lost
		if request.Ended {
			last.state = ended
		}
		d.originate(now, e.meeting, e.key, last)
	} else if request.Ended && (e == nil || e.Incarnation < request.Incarnation) {
		// It has ended before it sent anything here. The entry from its last home must end too.
		last := feed.Source{Meeting: request.Meeting, ID: request.Source.ID, Incarnation: request.Incarnation}
		last.Participant, last.FullName = request.Sender.Participant, request.Sender.FullName
		d.originate(now, d.meeting(request.Meeting), entryKey{id: uint32(last.ID)}, listing{Source: last, state: ended})
	}
}

// originate writes an entry of this relay's own. It returns nil if a later incarnation is known, or the id is another's.
func (d *directory) originate(now mono.Time, m *meeting, key entryKey, says listing) *entry {
	last := m.gone[key].version
	if old := m.entries.Get(key); old != nil {
		if old.isAnothers(says.Sender()) {
			return nil
		}
		last = old.version
	}
	if !m.writes {
		d.staleMeetings.Set(m.name, m)
	}
	return d.update(now, &entry{
		key: key, meeting: m, listing: says, home: d.Mesh.Self(), version: max(d.started, d.Mesh.Version(now, last)),
		expires: now.Add(entryLife), born: now, flooded: d.flooding,
	})
}

// update takes a version of an entry. It returns the entry, or nil if it has a newer version.
func (d *directory) update(now mono.Time, fresh *entry) *entry {
	m := fresh.meeting
	e := m.entries.Get(fresh.key)
	expired, gone := m.gone[fresh.key]
	last := expired.edition
	if e != nil {
		last, gone = e.edition(), e.state == ended
	} else if gone && fresh.compare(last) <= 0 {
		return nil
	}
	if e == nil {
		e = &entry{key: fresh.key, meeting: m}
		if e.key.kind == sourceEntry {
			s := d.source(media.KeyOf(m.name, fresh.ID))
			if s.entry != nil {
				return nil // two meetings' sources share a key, and the first keeps it
			}
			if s.meeting != m.name {
				s.wants = nil // of another meeting with the same key, which could never take them back
			}
			e.source, s.entry, s.meeting = s, e, m.name
		}
		m.entries.Set(e.key, e)
		d.tended.Set(m.name, m)
	} else if order := fresh.compare(last); order < 0 {
		return nil
	} else if order == 0 {
		d.trust(e)
		if fresh.state == lost {
			d.orphan(now, e)
		}
		return e
	}
	d.giveWay(e, fresh)
	e.doubt, e.lostAt, e.via = doubt{}, 0, d.Mesh.NextHop(fresh.home)
	if fresh.state == ended || fresh.home == d.Mesh.Self() {
		e.backAt = 0
	} else if gone && e.source != nil && fresh.home.ID != last.home {
		e.backAt = now
		d.observer.confirmReturn(e.source)
	}
	if e.beginsWith(fresh) {
		e.born = fresh.born
	}
	if fresh.Voice.Began != 0 {
		fresh.Voice.Region = uint8(fresh.home.Region)
	}
	changed := e.listing != fresh.listing || e.home != fresh.home
	e.outdate(fresh)
	e.listing, e.home, e.version, e.expires, e.told = fresh.listing, fresh.home, fresh.version, fresh.expires, peerSet{}
	e.recalled = (e.recalled || e.flooded) && !fresh.flooded && fresh.home == d.Mesh.Self()
	e.flooded, e.heralded = fresh.flooded, fresh.heralded
	d.staleEntries.Set(e, struct{}{})
	if changed || e.key.kind == listenerEntry { // whose home may have restarted
		d.observer.noteListing(now, e)
	}
	return e
}

func (d *directory) tendEntry(now mono.Time, e *entry) {
	if e.home == d.Mesh.Self() && e.state == live && e.expires.Sub(now) <= entryLife-entryRenewal {
		d.originate(now, e.meeting, e.key, e.listing)
	} else if e.forbidden == e.edition() && d.senderAbsent(e) || now >= e.expires {
		m := e.meeting
		if e.source != nil && len(m.watches) > 0 {
			m.gone[e.key] = remains{e.edition(), e.Sender()}
		}
		d.dropEntry(now, e)
	}
}

func (d *directory) dropEntry(now mono.Time, e *entry) {
	e.meeting.entries.Delete(e.key)
	d.staleEntries.Delete(e)
	e.lapsed, e.state = e.state != ended && e.forbidden != e.edition(), ended
	d.observer.noteListing(now, e)
	if e.source != nil {
		e.source.entry = nil
	}
	if e.home == d.Mesh.Self() {
		d.staleMeetings.Set(e.meeting.name, e.meeting)
	}
}
