// Package placement evens out the attendees of a region's relays. It is a state machine, and has no master.
//
// Each relay tells its neighbours how many attendees it has, and whether it has room for more. One that has
// more than the mean sends newcomers to those that have fewer, and asks a few of its own clients to go too.
// The figures are always a little old. So a relay counts whom it has sent since a neighbour's last report,
// and draws the neighbour by lot, in step with what each lacks. A wrong figure costs only a move.
//
// Reports go to the few relays whose hellos list their sender. A relay that is sending newcomers on asks the whole region
// for them, so that one link fills it evenly, however large it is.
//
// From the same reports a relay works out where its clients should go if it fails, and tells them beforehand.
package placement

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/tagged"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	// Interval is how often a relay reports a change, and asks clients to move.
	Interval = 250 * time.Millisecond
	// A report is repeated every refresh, and counts for lifetime.
	refresh, lifetime = time.Second, 2500 * time.Millisecond

	// A relay keeps fewClients whatever the others have, since a small meeting is cheapest on one relay.
	fewClients = 16
	// It also takes slack and slackShare over the mean. It begins to move clients only at margin and marginShare
	// beyond that, so that ordinary comings and goings move nobody.
	slack, slackShare   = 1, 0.04
	margin, marginShare = 2, 0.02
	// Each Interval it then moves moveShare of what it has too many, but no more than mostMoves, and at least half as many as at first.
	moveShare, mostMoves = 0.125, 16

	// After a shortage of CPU a relay offers no room for waryFactor times as long, up to mostWary.
	waryFactor, mostWary = 3, 20 * time.Second
	// A shortage that has lasted lastingShortage is no hiccup, and the relay hands attendees to those with room.
	lastingShortage = 2 * time.Second
)

const (
	reportAttendees tagged.Tag = iota + 1
	reportRoom
	reportSpare // one more than State.Spare, and left out by a relay that is absent
	reportAsks  // for the receiver's reports
)

// absent is the spare room of a relay that is starting, draining or cut off.
const absent = -1

// Config connects a Board to the world.
type Config struct {
	// Send offers a datagram, and must not call the Board.
	Send   func(to cluster.RelayID, payload []byte)
	Random *rand.Rand
}

// State is what a relay knows of itself.
type State struct {
	// Attendees includes those who are about to join, and not those who have been asked to go.
	Attendees int
	// Fit says that it would take a newcomer. Busy says that it should not be sent any, and Overloaded that it is short of CPU.
	Fit, Busy, Overloaded bool
	// Contended says that it waits for cores, which its neighbours may share.
	Contended bool
	// Recovering says that it was sick lately. It is sent nobody, and keeps whom it has.
	Recovering bool
	// Serving says that it is not starting, draining or cut off. Spare is how many more attendees it could then carry.
	Serving bool
	Spare   int
}

type report struct {
	attendees int
	room      bool
}

type neighbour struct {
	cluster.Relay
	report
	spare     int
	until     mono.Time
	asksUntil mono.Time
}

// Board is one relay's view of its neighbours.
type Board struct {
	config    Config
	region    []neighbour
	listed    int
	asksUntil mono.Time

	told                      report
	toldSpare                 int
	polledAt, refreshAt       mono.Time
	roomFrom, overloadedSince mono.Time
	contended                 bool
	step                      int // the fewest moves in an Interval, until it has none too many

	shares    protocol.Shares
	restateAt mono.Time
}

// New returns a Board with no neighbours.
func New(config Config) *Board { return &Board{config: config, toldSpare: absent} }

// SetNeighbours names the region's other relays. This one's hello lists the first few, and as many of the last list this one.
func (b *Board) SetNeighbours(others []cluster.Relay, listed int) {
	known := b.region
	b.region, b.listed, b.restateAt = nil, min(listed, len(others)), 0
	for _, relay := range others {
		fresh := neighbour{Relay: relay}
		if i := slices.IndexFunc(known, func(n neighbour) bool { return n.Relay == relay }); i >= 0 {
			fresh = known[i]
		}
		b.region = append(b.region, fresh)
	}
}

// neighbours are the relays that every client knows of.
func (b *Board) neighbours() []neighbour { return b.region[:b.listed] }

// Receive takes a neighbour's report. One that cannot be read says that it has no room.
func (b *Board) Receive(now mono.Time, from cluster.RelayID, payload []byte) {
	const mostAttendees = 1 << 24
	f, _ := tagged.Parse(payload)
	i := slices.IndexFunc(b.region, func(n neighbour) bool { return n.ID == from })
	if i < 0 {
		return
	}
	n := &b.region[i]
	n.report = report{int(min(f.Uint(reportAttendees), mostAttendees)), f.Bool(reportRoom)}
	n.spare, n.until = int(min(f.Uint(reportSpare), mostAttendees))+absent, now.Add(lifetime)
	if f.Bool(reportAsks) {
		begins := now >= n.asksUntil
		n.asksUntil = n.until
		if begins {
			b.tell(now, from)
		}
	}
}

// Forget drops the report of a neighbour that has fallen sick since.
func (b *Board) Forget(id cluster.RelayID) {
	for i := range b.region {
		if b.region[i].ID == id {
			b.region[i].until = 0
		}
	}
}

// Deadline is when to call Poll.
func (b *Board) Deadline() mono.Time {
	if len(b.region) == 0 {
		return mono.Never
	}
	return b.polledAt.Add(Interval)
}

// Poll reports the relay's state, and returns how many of its clients it should ask to move.
func (b *Board) Poll(now mono.Time, self State) (moves int) {
	b.polledAt, b.contended = now, self.Contended
	if self.Overloaded {
		b.roomFrom = min(max(b.roomFrom, now).Add((1+waryFactor)*Interval), now.Add(mostWary))
		b.overloadedSince = cmp.Or(b.overloadedSince, now)
	} else {
		b.overloadedSince = 0
	}
	if latest := (report{self.Attendees, self.Fit && !self.Busy && !self.Recovering && now >= b.roomFrom}); latest != b.told || now >= b.refreshAt {
		b.told, b.refreshAt = latest, now.Add(refresh)
		spare := absent
		if self.Serving && !self.Recovering {
			spare = max(self.Spare, 0)
		}
		b.toldSpare = spare
		b.tellAll(now)
	}
	switch short := b.shortOfCPU(now); {
	case short && b.contended: // a move costs CPU, and on one machine frees none
		return 1
	case short:
		return min(int(math.Ceil(moveShare/2*float64(self.Attendees))), mostMoves)
	case b.contended:
		return 0
	}
	return b.rebalance(excess(now, b.neighbours(), self.Attendees), self.Attendees)
}

// rebalance returns how many clients to move. They go in few and short rounds, since each second of moves costs the whole meeting a keyframe.
func (b *Board) rebalance(excess float64, attendees int) int {
	if excess == 0 || b.step == 0 && excess <= margin+marginShare*float64(attendees) {
		b.step = 0
		return 0
	}
	moves := min(int(math.Ceil(moveShare*excess)), mostMoves)
	b.step = max(b.step, (moves+1)/2)
	return min(max(moves, b.step), int(excess))
}

func (b *Board) tellAll(now mono.Time) {
	for i, n := range b.region {
		if i >= len(b.region)-b.listed || now < max(n.asksUntil, b.asksUntil) {
			b.tell(now, n.ID)
		}
	}
}

func (b *Board) tell(now mono.Time, to cluster.RelayID) {
	b.config.Send(to, tagged.Writer{}.Uint(reportAttendees, uint64(b.told.attendees)).Bool(reportRoom, b.told.room).
		Uint(reportSpare, uint64(b.toldSpare-absent)).Bool(reportAsks, now < b.asksUntil))
}

// shortOfCPU reports whether the relay should hand attendees to any neighbour with room. Where most have none, the
// shortage is the region's: the few would get a rush from all the rest, sooner than they can find their own limit.
func (b *Board) shortOfCPU(now mono.Time) bool {
	lead := 0
	for _, n := range b.neighbours() {
		switch {
		case now >= n.until || n.spare == absent:
		case n.room:
			lead++
		default:
			lead--
		}
	}
	return lead >= 0 && b.overloadedSince != 0 && now.Sub(b.overloadedSince) >= lastingShortage
}

// mean is that of this relay and the neighbours that have room.
func mean(now mono.Time, neighbours []neighbour, attendees int) float64 {
	relays := 1
	for _, n := range neighbours {
		if n.room && now < n.until {
			attendees, relays = attendees+n.attendees, relays+1
		}
	}
	return float64(attendees) / float64(relays)
}

func excess(now mono.Time, neighbours []neighbour, attendees int) float64 {
	return max(0, float64(attendees)-max(fewClients, math.Ceil(mean(now, neighbours, attendees)*(1+slackShare))+slack))
}

// Place names the relay that one of this relay's attendees had better be on, and counts it there. It is empty for this relay.
func (b *Board) Place(now mono.Time, self State) string { return b.draw(now, self, b.neighbours()) }

// PlaceNewcomer is Place for a client that is yet to be greeted, and so can be told of any relay of the region.
func (b *Board) PlaceNewcomer(now mono.Time, self State) string {
	name := b.draw(now, self, b.region)
	if name != "" && b.listed < len(b.region) {
		begins := now >= b.asksUntil
		b.asksUntil = now.Add(lifetime)
		if begins {
			b.tellAll(now)
		}
	}
	return name
}

func (b *Board) draw(now mono.Time, self State, neighbours []neighbour) string {
	level := mean(now, neighbours, self.Attendees)
	if !self.Fit || self.Recovering || b.shortOfCPU(now) { // any neighbour with room will do
		for _, n := range neighbours {
			level = max(level, float64(n.attendees+1))
		}
	} else if excess(now, neighbours, self.Attendees) == 0 {
		return ""
	}
	var drawn *neighbour
	var total float64
	for i := range neighbours {
		n := &neighbours[i]
		if lacks := level - float64(n.attendees); n.room && now < n.until && lacks > 0 {
			total += lacks
			if b.config.Random.Float64()*total < lacks {
				drawn = n
			}
		}
	}
	if drawn == nil {
		return ""
	}
	drawn.attendees++
	return drawn.Name
}
