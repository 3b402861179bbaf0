package signalling

import (
	"bytes"
	"slices"

	"trunkline/internal/store/moderation"
	"trunkline/internal/store/moderation/attendance"
	"trunkline/protocol"
)

// listing is a client's row in its hosts' list.
type listing struct {
	shown attendance.Attendee
	leave func() // nil while it has no row
}

// show replaces the row, or with the zero Attendee takes it away.
func (l *listing) show(rulings Rulings, meeting string, who attendance.Attendee) {
	if who == l.shown {
		return
	}
	leave := l.leave
	l.shown, l.leave = who, nil
	if who != (attendance.Attendee{}) {
		l.leave = rulings.Attend(meeting, who)
	}
	if leave != nil {
		leave() // only now, so that the row does not blink
	}
}

func (l *listing) hide() { l.show(nil, "", attendance.Attendee{}) }

// list brings the client's row up to date with its standing and its hand.
func (s *clientSession) list() {
	s.listing.show(s.node.config.Rulings, s.claims.Meeting, s.standing.Attendee(s.claims, s.raisedAt()))
}

// hosting is the part of a session that is told of its meeting's list.
type hosting struct {
	stop          func() // nil unless it is
	hands, people []byte // as last sent
	version       uint64
}

func (s *clientSession) watchList(watch bool) {
	n := s.node
	if watch && s.hosting.stop == nil {
		n.hosts = append(n.hosts, s.conn)
		s.hosting.stop = n.config.Rulings.WatchList(s.claims.Meeting)
		s.tellVersion()
	} else if !watch && s.hosting.stop != nil {
		n.hosts = slices.DeleteFunc(n.hosts, func(c *Conn) bool { return c == s.conn })
		s.hosting.stop()
		s.hosting = hosting{}
	}
}

// NewVersion tells a meeting's hosts of its version. That does not wait for their list, since they may act on what they see.
func (n *Node) NewVersion(meeting string) {
	for _, c := range n.hosts {
		if c.meeting == meeting {
			c.session.tellVersion()
		}
	}
}

func (s *clientSession) tellVersion() {
	if version := s.node.config.Rulings.Version(s.claims.Meeting); version > s.hosting.version {
		s.hosting.version = version
		s.conn.send(&protocol.Message{Type: protocol.NewVersion, Version: version})
	}
}

// ListChanged tells a meeting's hosts of what is new to them.
func (n *Node) ListChanged(meeting string, list moderation.HostList) {
	hands := &protocol.Message{Type: protocol.Hands, Hands: list.Hands, Count: list.HandCount}
	people := &protocol.Message{Type: protocol.People, People: list.People, Full: list.Full, Pinned: list.Spotlight}
	handsText, peopleText := Encode(hands), Encode(people)
	for _, c := range n.hosts {
		if c.meeting != meeting {
			continue
		}
		told := &c.session.hosting
		if !bytes.Equal(told.people, peopleText) {
			c.socket.Send(people, peopleText)
		}
		if !bytes.Equal(told.hands, handsText) {
			c.socket.Send(hands, handsText)
		}
		told.hands, told.people = handsText, peopleText
	}
}
