// Package directory is a shard's copy of its meetings' sources, floors and head counts. It tells each client of them,
// and tells the cascade the union of what the clients want.
//
// A client that comes from another relay or room may know more than this one: it may have heard of the end of a source
// that is still listed here. So it is told only of what a source's home has vouched for since it came.
package directory

import (
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/notice"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A count that changes by less than one in slightCount waits for slightCountWait. In a large meeting it changes
// all the time, and a message to everybody costs a third of a speaker switch.
const (
	slightCount     = 50
	slightCountWait = 20 * time.Second
)

// Meeting is what a shard knows of a meeting in which it has clients. Other packages only read its fields.
type Meeting struct {
	Name string
	// Listed are the sources in the directory, in the order that they came.
	Listed []*Entry
	// Farthest and Cut are of the last feed.Farthest.
	Farthest time.Duration
	Cut      bool
	Pin      media.Pin // of the last feed.SceneChanged

	ActiveSpeaker, LastSpeaker protocol.SourceID
	SpeakerSince               mono.Time
	Pinned                     bool

	demand  *Demand
	forget  func(protocol.SourceID)
	members []*Member
	heads   feed.Heads
	// sources holds those in the directory, and those that somebody asks for though they are not.
	sources  map[protocol.SourceID]*Entry
	openedAt mono.Time // when its first client came
	movedAt  mono.Time // the latest of its clients' moves

	speakerWants layerCounts
	watch        feed.Watch // as last told
	changed      bool

	resumed, dropped, silent int // as in feed.Watch

	toldCount   int
	toldCountAt mono.Time
	// What a newcomer is told. directory is nil when it needs encoding again.
	directory, speakerNotice, countNotice *notice.Notice
}

// NewMeeting returns one with no members. forget is told of each entry that is dropped, being neither listed nor held.
func NewMeeting(name string, demand *Demand, forget func(protocol.SourceID)) *Meeting {
	return &Meeting{Name: name, demand: demand, forget: forget, sources: map[protocol.SourceID]*Entry{}}
}

// Size is how many members it has.
func (m *Meeting) Size() int { return len(m.members) }

// Find returns a source's entry, or nil.
func (m *Meeting) Find(id protocol.SourceID) *Entry { return m.sources[id] }

// Entry returns a source's entry, whether or not the directory has it.
func (m *Meeting) Entry(id protocol.SourceID) *Entry {
	e := m.sources[id]
	if e == nil {
		e = &Entry{meeting: m, Key: media.KeyOf(m.Name, id)}
		m.sources[id] = e
	}
	return e
}

// list is the full list, for a client that may know of every source that it sees.
func (mb *Member) list() *notice.Notice {
	m, all := mb.meeting, func(*Entry) bool { return true }
	if slices.ContainsFunc(m.Listed, func(e *Entry) bool { return e.OffAir && mb.Sees(e) }) {
		return mb.listOf(all)
	}
	if m.directory == nil {
		m.directory = mb.listOf(all)
	}
	return m.directory
}

// listOf is a full list of the sources that a client sees and may know of.
func (mb *Member) listOf(mayKnowOf func(*Entry) bool) *notice.Notice {
	message := protocol.Message{Type: protocol.Sources, Full: true}
	for _, e := range mb.meeting.Listed {
		if mb.Sees(e) && mayKnowOf(e) {
			message.Sources = append(message.Sources, e.describe())
		}
	}
	return notice.New(message)
}

func (m *Meeting) tellAll(notice *notice.Notice) {
	for _, mb := range m.members {
		mb.Outbox.Send(notice)
	}
}

// ChangeActiveSpeaker tells the members, and reports whether the floor has gone to another source.
func (m *Meeting) ChangeActiveSpeaker(now mono.Time, e feed.ActiveSpeakerChanged) bool {
	id, pinned := e.Source, e.Pinned
	if id != m.ActiveSpeaker || pinned != m.Pinned {
		m.speakerNotice, m.Pinned = notice.New(protocol.Message{Type: protocol.Floor, Source: id, Pinned: pinned, Claim: e.Claim}), pinned
		for _, mb := range m.members {
			if mb.MayKnowSpeaker(id) {
				mb.Outbox.Send(m.speakerNotice)
				mb.unnamed = 0
			}
		}
	}
	if id == m.ActiveSpeaker {
		return false
	}
	m.ActiveSpeaker, m.LastSpeaker, m.SpeakerSince = id, m.ActiveSpeaker, now
	return true
}

// ChangeCount takes the head count on all relays.
func (m *Meeting) ChangeCount(now mono.Time, count int) {
	if m.countNotice == nil || m.countNotice.Count != count {
		m.countNotice = notice.New(protocol.Message{Type: protocol.Count, Count: count})
	}
	m.TellCount(now)
}

// Count is the head count that clients were last told.
func (m *Meeting) Count() int { return m.toldCount }

// silentAfter is longer than a client that gets media goes without reporting on it.
const silentAfter = 2 * time.Second

// CountSilent finds how many members may be gone. Call it about once a second.
func (m *Meeting) CountSilent(now mono.Time) {
	m.silent = 0
	for _, mb := range m.members {
		if now.Sub(mb.View.HeardAt()) > silentAfter {
			m.silent++
		}
	}
	m.markChanged()
}

// TellCount tells everybody of a new count, unless the change is slight and they were told lately.
func (m *Meeting) TellCount(now mono.Time) {
	if m.countNotice == nil {
		return
	}
	change := max(m.countNotice.Count-m.toldCount, m.toldCount-m.countNotice.Count)
	if change == 0 || change*slightCount < m.toldCount && now.Sub(m.toldCountAt) < slightCountWait {
		return
	}
	m.toldCount, m.toldCountAt = m.countNotice.Count, now
	m.tellAll(m.countNotice)
}

// Change is what an event means for those who get a source's media.
type Change struct {
	Listed    bool // it was not before
	Codec     bool // is new
	Restarted bool // it has a new incarnation: call Entry.Restart
	Layers    bool // other ones can be had now. A mere change of rates is none.
	Airing    bool // it has come on air, or gone off it: call TellAiring if it was listed
}

// ChangeSource updates a source's entry, and tells the members that may know of it.
func (m *Meeting) ChangeSource(now mono.Time, event feed.SourceChanged) (*Entry, Change) {
	e := m.Entry(event.ID)
	before, wasListed := e.SourceChanged, e.Listed
	e.SourceChanged, e.Listed, e.Live = event, true, feed.LiveLayers(event.Rates)
	if !before.Unreachable {
		e.ReachedAt = now
	}
	otherLayers := feed.LiveLayers(before.Rates) != e.Live
	change := Change{
		Listed: !wasListed, Codec: !wasListed || before.Codec != event.Codec, Restarted: !wasListed || before.Incarnation != event.Incarnation,
		Layers: otherLayers || before.Withheld != event.Withheld || before.Unreachable != event.Unreachable,
		Airing: before.OffAir != event.OffAir,
	}
	if change.Listed {
		m.Listed, e.ListedAt = append(m.Listed, e), now
	} else if change.Restarted {
		e.doubtAnew(now, before.Incarnation)
	}
	if change.Codec || otherLayers || before.Name != event.Name || before.Turns != event.Turns || before.Since != event.Since {
		m.directory = nil
		listing := e.listing()
		for _, mb := range m.members {
			if mb.Sees(e) && mb.mayKnowOf(e) {
				mb.Outbox.Send(listing)
			}
		}
	}
	if change.Airing && wasListed {
		m.directory = nil
	}
	return e, change
}

// RemoveSource tells the members of a source's end. It returns the entry, which is to be restarted, or nil if that was not listed.
func (m *Meeting) RemoveSource(event feed.SourceGone) *Entry {
	e := m.sources[event.ID]
	if e == nil || !e.Listed {
		return nil
	}
	e.Listed, e.vouching, m.directory = false, vouching{}, nil
	e.Unreachable = e.Unreachable && !event.Ended
	m.Listed = slices.DeleteFunc(m.Listed, func(other *Entry) bool { return other == e })
	news := ending(event.ID, event.Incarnation)
	for _, mb := range m.members {
		if mb.Sees(e) {
			mb.Outbox.Send(news)
		}
	}
	return e
}
