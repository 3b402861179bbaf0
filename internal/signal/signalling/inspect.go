package signalling

import (
	"maps"
	"net/netip"
	"slices"

	"trunkline/internal/base/inspect"
	"trunkline/protocol"
)

// Attendee is a connection that has joined.
type Attendee struct {
	inspect.Attendee
	Media   Media
	Address netip.Addr // of its WebSocket
}

// Counts returns how many clients receive, how many only send, and how many are still connecting.
func (n *Node) Counts() (watchers, senders, connecting int) {
	return n.watchers, n.senders, n.halfOpen
}

// Attendees lists every connection of a meeting's first so many participants that match, by participant.
func (n *Node) Attendees(meeting string, match func(participant string) bool, participants int) (attendees []Attendee) {
	var found []string
	for who := range n.joined {
		if who.meeting == meeting && match(who.participant) {
			found = append(found, who.participant)
		}
	}
	slices.Sort(found)
	for _, participant := range found[:min(len(found), max(participants, 0))] {
		for _, c := range n.joined[holder{meeting, participant}] {
			attendee := c.describe()
			attendee.Relay = n.config.Name
			attendees = append(attendees, attendee)
		}
	}
	return attendees
}

func (c *Conn) describe() Attendee {
	s := c.session
	described := Attendee{inspect.Attendee{Participant: s.claims.Subject, Name: s.claims.Name, Role: s.standing.Role}, s.media, c.address}
	if c.office != nil {
		described.Office = c.office.Name()
	}
	return described
}

func (g *Guest) describe() Attendee {
	return Attendee{Attendee: inspect.Attendee{Participant: g.claims.Subject, Name: g.claims.Name, Role: g.standing.Role}, Media: g.media}
}

// Refusals counts the requests that were refused since the relay started.
func (n *Node) Refusals() map[protocol.Reason]int { return maps.Clone(n.refusals) }
