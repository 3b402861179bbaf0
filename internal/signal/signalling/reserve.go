package signalling

import (
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A client of another relay may hold a connection here in reserve, to join on without dialling if its own relay fails.
// The relay closes it as soon as its hello would be another, so the client can go by the one that it has.

// Second spares get one in so many places, since a neighbour fails more often than a region.
const secondSpareShare = 4

var refusedRegreeted = &refusal{protocol.TimedOut, "the cluster has changed since the hello"}

// reserve stops counting a connection as a handshake.
func (c *Conn) reserve(m *protocol.Message) *refusal {
	n, limits := c.node, c.node.config.Cluster().Limits
	shown, why := n.authenticate(m)
	if why != nil {
		return why
	}
	if _, why := n.standingUnder(&shown); why != nil {
		return why
	}
	if why := n.obstacle(&n.reserved, false); why != nil {
		return why
	}
	if m.Relay != nil && n.secondSpares >= limits.MaxAttendees/secondSpareShare {
		return refusedFull
	}
	who := holder{shown.claims.Meeting, shown.claims.Subject}
	if c.reservedBy != nil || n.reservations[who] >= limits.MaxConnectionsPerSubject {
		return &refusal{protocol.Full, "this token's subject has all the connections in reserve that it may"}
	}
	c.setDeparting(false)
	n.strangers.Remove(c.stranger)
	n.endHandshake(c)
	n.reserved++
	c.secondSpare = m.Relay != nil
	if c.secondSpare {
		n.secondSpares++
	}
	n.reservations[who]++
	c.reservedBy, c.opened = &shown.claims, n.now
	c.ack(m.ID)
	return nil
}

// endReservation does nothing to a connection that has none.
func (c *Conn) endReservation() {
	if c.reservedBy == nil {
		return
	}
	n, who := c.node, holder{c.reservedBy.Meeting, c.reservedBy.Subject}
	c.reservedBy = nil
	n.reserved--
	if c.secondSpare {
		n.secondSpares--
	}
	n.reservations[who]--
	if n.reservations[who] == 0 {
		delete(n.reservations, who)
	}
}

// leaveReserve counts a connection as a new one again, now that it is to join, and gives it the shares that it has missed.
func (c *Conn) leaveReserve() *refusal {
	if c.reservedBy == nil {
		return nil
	}
	c.endReservation()
	c.node.release(c)
	if why := c.node.enter(c); why != nil {
		c.close(why)
		return why
	}
	c.node.sweepBy(c.opened.Add(joinTimeout))
	c.send(&protocol.Message{Type: protocol.Fallback, Shares: c.node.board.Shares()})
	return nil
}

// keepReserved keeps the connection open through proxies, and returns when that is next due.
func (c *Conn) keepReserved() mono.Time {
	if now := c.node.now; now.Sub(c.opened) >= restateEvery {
		c.opened = now
		c.send(&protocol.Message{Type: protocol.Pong})
	}
	return c.opened.Add(restateEvery).Ceil(time.Second)
}

// CallClientsOf tells the connections in reserve that a neighbour is silent or lags, and sends that relay nobody from now on.
// With no name, it tells them that a region is silent.
func (n *Node) CallClientsOf(now mono.Time, name, region string) {
	n.now = now
	n.board.Forget(cluster.IDOf(name))
	if state := n.placementState(); !state.Serving || state.Spare <= 0 {
		return
	}
	message := &protocol.Message{Type: protocol.Move, Relay: &protocol.Relay{Name: name, Region: region}}
	text := Encode(message)
	for c := range n.all() {
		if conn, signalled := c.(*Conn); signalled && conn.reservedBy != nil && (name == "" || !conn.secondSpare) {
			conn.socket.Send(message, text)
		}
	}
}

func (n *Node) closeReserved(why *refusal) {
	for c := range n.all() {
		if conn, signalled := c.(*Conn); signalled && conn.reservedBy != nil {
			conn.close(why)
		}
	}
}

// closeBarredReserves takes what Ruled does.
func (n *Node) closeBarredReserves(meeting, participant string) {
	if participant != "" && n.reservations[holder{meeting, participant}] == 0 {
		return
	}
	for c := range n.all() {
		conn, signalled := c.(*Conn)
		if !signalled || conn.reservedBy == nil || conn.reservedBy.Meeting != meeting || participant != "" && conn.reservedBy.Subject != participant {
			continue
		}
		if why := dismissal(n.config.Rulings.Standing(*conn.reservedBy)); why != nil {
			conn.close(why)
		}
	}
}
