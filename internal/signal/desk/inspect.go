package desk

import (
	"maps"
	"slices"
	"strings"
	"sync"

	"trunkline/internal/edge/shard"
	"trunkline/internal/ops/inspect"
	"trunkline/protocol"
)

// Seated is a connection that has joined.
type Seated struct {
	inspect.Attendee
	Media *shard.Client
}

// Counts returns how many clients receive, how many only send, and how many are still connecting.
func (d *Desk) Counts() (watchers, senders, connecting int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.watchers, d.senders, d.halfOpen
}

// Seats lists every connection of a meeting's first so many participants that match, by participant.
func (d *Desk) Seats(meeting string, match func(participant string) bool, participants int) (seats []Seated) {
	type found struct {
		participant string
		visitor
	}
	var all []found
	d.mu.Lock()
	for v, t := range d.conns {
		if t.count != nil && t.meeting == meeting && match(t.participant) {
			all = append(all, found{t.participant, v})
		}
	}
	d.mu.Unlock()
	slices.SortFunc(all, func(a, b found) int { return strings.Compare(a.participant, b.participant) })
	for _, one := range all {
		seat := one.seated()
		if seat.Media == nil { // it has just gone
			continue
		}
		if len(seats) == 0 || seats[len(seats)-1].Participant != seat.Participant {
			if participants--; participants < 0 {
				break
			}
		}
		seat.Relay = d.Name
		seats = append(seats, seat)
	}
	return seats
}

func (c *conn) seated() Seated {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.seat
	if s == nil || c.closed {
		return Seated{}
	}
	return Seated{inspect.Attendee{Participant: s.claims.Subject, Name: s.claims.Name, Role: s.standing.Role}, s.media}
}

func (g *Guest) seated() Seated {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.closed {
		return Seated{}
	}
	return Seated{inspect.Attendee{Participant: g.claims.Subject, Name: g.claims.Name, Role: g.desk.Moderation.Standing(g.claims).Role}, g.media}
}

// refusalCounts counts what clients were refused since the relay started.
type refusalCounts struct {
	mu       sync.Mutex
	byReason map[protocol.Reason]int
}

func (r *refusalCounts) add(reason protocol.Reason) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byReason == nil {
		r.byReason = map[protocol.Reason]int{}
	}
	r.byReason[reason]++
}

// Refusals counts the requests that were refused since the relay started.
func (d *Desk) Refusals() map[protocol.Reason]int {
	d.refusals.mu.Lock()
	defer d.refusals.mu.Unlock()
	return maps.Clone(d.refusals.byReason)
}
