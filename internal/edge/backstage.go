package edge

import (
	"cmp"
	"slices"

	"trunkline/internal/base/media"
	"trunkline/internal/base/ordered"
	"trunkline/internal/edge/directory"
	"trunkline/internal/edge/notice"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// Those who rehearse send and receive in a room of their own, so the audience's room never has their packets or names.
// It may have those of a sender whose relay has not heard of the rehearsal. The curtain keeps those from a held audience.

// curtain holds back what the cascade says of a room, while any of the shard's clients there is held.
type curtain struct {
	held          int
	sources       ordered.Map[protocol.SourceID, feed.SourceChanged]
	activeSpeaker feed.ActiveSpeakerChanged
}

// holdsBack reports whether an event is kept from the clients.
func (s *Shard) holdsBack(event feed.Event) bool {
	drawn := func(room string) *curtain {
		if m := s.meetings[room]; m != nil && m.curtain.held > 0 {
			return &m.curtain
		}
		return nil
	}
	switch e := event.(type) {
	case feed.SourceChanged:
		if c := drawn(e.Meeting); c != nil {
			c.sources.Set(e.ID, e)
			return true
		}
	case feed.SourceGone:
		if c := drawn(e.Meeting); c != nil {
			c.sources.Delete(e.ID)
			return true
		}
	case feed.ActiveSpeakerChanged:
		if c := drawn(e.Meeting); c != nil {
			c.activeSpeaker = e
			return true
		}
	case feed.CountChanged: // everybody is counted in the audience's room
		_, backstage := media.MeetingOf(e.Meeting)
		return backstage
	}
	return false
}

// hold counts a held client in. The first draws the curtain.
func (m *meeting) hold(now mono.Time) {
	if dir := m.directory; m.curtain.held == 0 {
		m.curtain.activeSpeaker = feed.ActiveSpeakerChanged{Meeting: dir.Name, Source: dir.ActiveSpeaker, Pinned: dir.Pinned}
		m.shard.Handle(now, feed.ActiveSpeakerChanged{Meeting: dir.Name})
		for _, entry := range slices.Clone(dir.Listed) {
			m.curtain.sources.Set(entry.ID, entry.SourceChanged)
			entry.Omit(now)
			m.removeSource(now, feed.SourceGone{ID: entry.ID, Incarnation: entry.Incarnation})
		}
	}
	m.curtain.held++
}

// activeSpeaker is the speaker, also behind the curtain.
func (m *meeting) activeSpeaker() protocol.SourceID {
	return cmp.Or(m.curtain.activeSpeaker.Source, m.directory.ActiveSpeaker)
}

// dated gives publications the dates that they are listed with, also behind the curtain.
func (m *meeting) dated(publications []protocol.Publication) []protocol.Publication {
	publications = slices.Clone(publications)
	for i, p := range publications {
		listed := m.curtain.sources.Get(p.Source)
		if e := m.directory.Find(p.Source); e != nil && e.Listed {
			listed = e.SourceChanged
		}
		publications[i].Since = listed.Since
	}
	return publications
}

// release undoes hold.
func (m *meeting) release(now mono.Time) {
	m.curtain.held--
	if m.curtain.held > 0 {
		return
	}
	kept := m.curtain
	m.curtain = curtain{}
	for _, source := range kept.sources.All() {
		m.changeSource(now, source)
	}
	m.shard.Handle(now, kept.activeSpeaker)
}

// staging is a client's phase, and what that holds in the audience's room.
type staging struct {
	phase media.Phase
	house *meeting
	// counted has one who rehearses counted there, and told of the count.
	counted *directory.Member
}

func (s *Shard) stage(now mono.Time, name string, phase media.Phase, client directory.Client) staging {
	st := staging{phase: phase, house: s.meeting(name)}
	switch phase {
	case media.Held:
		st.house.hold(now)
	case media.Rehearsing:
		send := client.Outbox.Send
		client.Outbox = &notice.Outbox{Send: func(n *Notice) {
			if n.Type == protocol.Count {
				send(n)
			}
		}}
		st.counted = st.house.directory.Admit(now, client, nil)
	case media.Live:
	}
	return st
}

func (st staging) end(now mono.Time, forGood bool) {
	switch st.phase {
	case media.Held:
		st.house.release(now)
	case media.Rehearsing:
		st.counted.Leave(forGood)
		st.house.closeIfEmpty()
	case media.Live:
	}
}

// SetPhase moves the client, on the same connection. It takes what Publish does, so that nothing is sent in the wrong room.
func (c *Client) SetPhase(now mono.Time, phase media.Phase, publications []protocol.Publication) {
	if !c.attached() {
		return
	}
	s, before := c.meeting.shard, c.staging
	name := before.house.directory.Name
	c.staging = s.stage(now, name, phase, c.asMember())
	if room := s.meeting(phase.Room(name)); room != c.meeting {
		c.enter(now, room, publications)
	} else {
		c.Publish(publications)
	}
	before.end(now, true)
}

func (c *Client) enter(now mono.Time, room *meeting, publications []protocol.Publication) {
	left, member := c.meeting, c.member
	c.outbox.Send(notice.New(protocol.Message{Type: protocol.Floor}))
	c.meeting, c.member = room, room.directory.AdmitFrom(now, member)
	if c.publisher != nil {
		c.publisher.Move(now, room.directory, left.dated(publications), left.activeSpeaker())
	}
	c.subscriber.Move(now, room.video, c.member, room.sound)
	member.GiveUpPins()
	member.Leave(true)
	left.closeIfEmpty()
}

func (c *Client) asMember() directory.Client {
	return directory.Client{Outbox: &c.outbox, View: &c.subscriber, Head: c.member.Head, Sender: c.publisher != nil}
}
