package signalling

import (
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/signal/placement"
	"trunkline/internal/store/session"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	// busyLoad is the shards' load beyond which neighbours send no more attendees. It is under maxLoad, so that they are not refused.
	busyLoad = 0.65
	// mostDisplacedLoad is the load up to which a failed neighbour's clients are sent here. It is over maxLoad, since they have to go somewhere.
	mostDisplacedLoad = 0.9
	// A relay with fewer than leastCounted attendees reckons their cost as if it had that many, since its load is mostly not theirs.
	leastCounted = 32
	// moveSpan is how long a client that is asked to move has for that, overlap included.
	moveSpan = 4 * time.Second
	// stayFor is how long a client is left alone after it has joined, or has been asked.
	stayFor = 5 * time.Second
)

// ReceivePlacement takes what another relay's Node gave to SendPlacement.
func (n *Node) ReceivePlacement(now mono.Time, from cluster.RelayID, payload []byte) {
	n.board.Receive(now, from, payload)
}

// loadNeighbours gives the board the rest of the region, beginning with those that the hello lists.
func (n *Node) loadNeighbours() {
	layout := serving(n.config.Cluster().Layout, n.config.Name)
	self, place := find(layout, n.config.Name)
	n.board.SetNeighbours(ring(layout.Regions[self.Region], place)[1:], nearRelays)
}

func (n *Node) placementState() placement.State {
	load, serving := n.config.Shards.Load(), n.rulingsCurrent && !n.config.Reach().Starting && !n.draining && !n.stranded
	places := float64(n.config.Cluster().Limits.MaxAttendees - n.watchers)
	return placement.State{
		Recovering: n.config.Reach().Recovering,
		Attendees:  max(0, n.watchers+n.strangers.Len()-n.departing), // those that depart include senders
		Fit:        serving && places > 0 && load <= maxLoad && !n.logFull(),
		Busy:       load > busyLoad, Overloaded: load >= fullLoad, Contended: n.config.Shards.Contended(),
		Serving: serving, Spare: int(min(places, float64(max(n.watchers, leastCounted))*(mostDisplacedLoad/load-1))),
	}
}

// place names a neighbour that had better have a client, and stops counting the client here.
func (n *Node) place(c *Conn) string {
	name := n.board.Place(n.now, n.placementState())
	if name != "" {
		c.setDeparting(true)
	}
	return name
}

// placeNewcomer fills in a hello's advice. It lists the preferred relay too, since a client goes only to one that it knows.
func (n *Node) placeNewcomer(c *Conn, hello *protocol.Message) {
	hello.Prefer, hello.Shares = n.board.PlaceNewcomer(n.now, n.placementState()), n.board.Shares()
	c.setDeparting(hello.Prefer != "")
	if hello.Prefer == "" || slices.ContainsFunc(hello.Relays, func(relay protocol.Relay) bool { return relay.Name == hello.Prefer }) {
		return
	}
	if preferred, err := n.config.Cluster().Relay(hello.Prefer); err == nil {
		hello.Relays = slices.Concat([]protocol.Relay{{Name: hello.Prefer, Region: hello.Relay.Region, URL: socketURL(preferred.HTTP.URL)}}, hello.Relays)
	}
}

// setDeparting counts no connection that has closed, though news of its session may still come.
func (c *Conn) setDeparting(departing bool) {
	departing = departing && !c.closed
	if departing && !c.departing {
		c.node.departing++
	} else if !departing && c.departing {
		c.node.departing--
	}
	c.departing = departing
}

// spread reports to the neighbours, and asks some clients to go to them.
func (n *Node) spread() {
	state := n.placementState()
	moves := n.board.Poll(n.now, state)
	if state.Serving && n.board.ReviseShares(n.now, state.Attendees) {
		n.tellAll(&protocol.Message{Type: protocol.Fallback, Shares: n.board.Shares()})
	}
	if moves == 0 || n.draining || n.stranded { // then all have been told to move
		return
	}
	for c := range n.all() {
		conn, signalled := c.(*Conn)
		if !signalled || !conn.movable() {
			continue
		}
		name := n.place(conn)
		if name == "" {
			return
		}
		conn.askedAt = n.now
		conn.send(&protocol.Message{Type: protocol.Prefer, Prefer: name})
		n.sweepBy(n.now.Add(moveSpan))
		moves--
		if moves == 0 {
			return
		}
	}
}

// giveMoveSpan lets a client that has moved by itself play on for as long as one that was advised to.
func (c *Conn) giveMoveSpan() {
	c.setDeparting(true)
	c.askedAt = c.node.now
	c.node.sweepBy(c.askedAt.Add(moveSpan))
}

// movable reports whether the client can move with no gap, and with nobody else noticing.
func (c *Conn) movable() bool {
	s := c.session
	return s != nil && s.linger && c.office == nil && c.count == &c.node.watchers && !c.halfOpen && !s.leaving && !s.superseded &&
		len(s.uplinks) == 0 && s.listing.leave == nil && c.node.now.Sub(max(c.opened, c.askedAt)) >= stayFor
}

// endMove ends the time of a client that was asked to move, and returns when that is due.
func (c *Conn) endMove() mono.Time {
	if !c.departing {
		return mono.Never
	}
	if until := c.askedAt.Add(moveSpan); c.node.now < until {
		return until
	}
	c.setDeparting(false)
	if c.session.superseded && !c.node.draining {
		c.close(storeRefusal(session.ErrSuperseded))
	}
	return mono.Never
}
