package sim

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"time"

	"trunkline/internal/edge"
	"trunkline/internal/lab/crowd"
	"trunkline/internal/signal/signalling"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/schedule"
	"trunkline/protocol"
)

// conn is a relay's end of one client's WebSocket and media path, as a crowd.Line.
type conn struct {
	process   *process // nil if none was listening
	client    crowd.ClientLine
	signalled *signalling.Conn
	closed    bool
	flushedAt mono.Time
	overflow  overflow
	held      []*protocol.Message // not yet written
	writing   bool                // a chore will write them
	waiting   bool                // it is in the process's list of that name
	beatAt    mono.Time           // by the world's clock, or zero unless it gets heartbeats

	// These are set when a join is accepted.
	name      string
	meeting   string
	media     *edge.Client
	inOffice  *boxClient                   // in its place
	tunnel    *tunnelLink                  // nil unless its media is on the WebSocket
	onConnect func()                       // nil once media has connected
	onLost    func(protocol.Reason, error) // nil once it has been called
}

// Accept implements crowd.World. The system accepts for a process that is paused.
func (w *world) Accept(relay int, client crowd.ClientLine) crowd.Line {
	p := w.hosts[relay].process
	c := &conn{process: p, client: client}
	if p == nil {
		w.after(turnTime, func() { client.Close(w.now, errRefused) })
		return c
	}
	p.conns = append(p.conns, c)
	c.post(schedule.ToNothing, func(now mono.Time) {
		c.signalled = p.signalling.Open(now, socket{c})
		c.signalled.SetAddress(client.Address())
	})
	return c
}

// post has the process do something for the connection in its next turn, if that is still open.
// It ends a sleep that has at least so much attention.
func (c *conn) post(wakes schedule.Attention, task func(now mono.Time)) {
	if p := c.process; p != nil {
		p.tasks = append(p.tasks, func(now mono.Time) {
			if !c.closed {
				task(now)
			}
		})
		p.loop.found = p.loop.found || wakes == schedule.ToAll
		p.wakeIf(wakes)
	}
}

func (c *conn) Message(_ mono.Time, m *protocol.Message) {
	c.post(schedule.ToUrgent, func(now mono.Time) {
		c.process.addChore(&c.process.load.messages, messageCost, func() {})
		c.log("from", m)
		c.process.reading = c
		c.signalled.Receive(now, signalling.Input{Message: m})
	})
}

func (c *conn) Datagram(arrived mono.Time, packet []byte) {
	packet = bytes.Clone(packet)
	if c.tunnel != nil {
		c.tunnel.receive(packet)
		return
	}
	if c.inOffice != nil {
		c.inOffice.datagram(packet)
		return
	}
	c.post(schedule.ToAll, func(now mono.Time) {
		if c.media != nil && c.media.Err() != nil {
			if lost := c.onLost; lost != nil {
				c.onLost = nil
				lost(protocol.TimedOut, c.media.Err())
			}
			return
		}
		if c.media != nil {
			c.media.Heard(arrived.Add(c.process.offset))
		}
		switch {
		case isFlight(packet):
			c.sendDatagram(packet)
			if packet[0] == lastFlight && c.media != nil {
				c.media.StillConnecting(now)
			}
			if packet[0] == lastFlight && c.onConnect != nil {
				c.process.addChore(&c.process.load.handshakes, handshakeCost, func() {})
				c.media.SetAddress(now, c.client.Address())
				c.media.Connect(now, &downlink{conn: c})
				c.onConnect()
				c.onConnect = nil
			}
		case isRTCP(packet):
			c.process.host.spend(time.Duration(c.process.host.clientWeight) * feedbackCost) // the loop reads it all before any flush
			c.media.ReceiveRTCP(now, packet)
		default:
			c.process.host.spend(receiveCost)
			c.media.ReceiveRTP(arrived.Add(c.process.offset), packet)
		}
	})
}

func (c *conn) Close(mono.Time, error) {
	if c.media != nil && !c.closed {
		c.process.host.logf("%s hangs up on %s", c.name, c.process.host.Name)
	}
	c.post(schedule.ToUrgent, func(mono.Time) { c.signalled.Disconnected() })
}

func (c *conn) sendDatagram(packet []byte) {
	if c.inOffice != nil {
		c.deliver(packet)
		return
	}
	w := c.process.host.world
	work := sendCost(packet)
	if w.now.Sub(c.flushedAt) >= flushGap {
		c.flushedAt, work = w.now, work+flushCost
	}
	if c.process.prompt(c.process.chores) { // as nearly always, so it spares the copy
		c.process.host.spend(time.Duration(w.clientWeight) * work)
		c.deliver(packet)
		return
	}
	kept := bytes.Clone(packet)
	c.process.addChore(&c.process.chores, work, func() { c.deliver(kept) })
	if !isFlight(packet) {
		c.process.load.flushes = len(c.process.chores)
	}
}

func (c *conn) deliver(packet []byte) {
	w := c.process.host.world
	w.result.trace(uint64(w.now) ^ uint64(len(packet))<<48)
	if c.overflow.drops(w) {
		c.client.Overflow()
	} else {
		c.client.Datagram(w.now, packet)
	}
}

func (c *conn) log(way string, m *protocol.Message) {
	h := c.process.host
	if h.Log == nil || m.Type == protocol.Ping || m.Type == protocol.Pong || m.Type == protocol.Heartbeat || m.Type == protocol.Count || m.Type == protocol.Hello {
		return
	}
	brief := *m
	brief.Token, brief.Offer, brief.SDP = "", "", ""
	brief.Resume, _, _ = strings.Cut(m.Resume, "~") // the rest is long
	h.logf("%s %s %s %s", h.Name, way, cmp.Or(c.name, "a newcomer"), signalling.Encode(&brief))
}

// socket is a conn as a signalling.Socket.
type socket struct{ *conn }

// heldWrite is when a connection's notices are written at the latest.
type heldWrite struct {
	conn *conn
	at   mono.Time
}

func (s socket) Send(m *protocol.Message, _ []byte) {
	if s.closed {
		return
	}
	s.held = append(s.held, m)
	switch p := s.process; {
	case signalling.Urgent(m):
		s.write()
	case !s.waiting:
		s.waiting, p.waiting = true, append(p.waiting, heldWrite{s.conn, p.now().Add(p.timing().Patience)})
	}
}

func (s socket) Notify(notice *edge.Notice) {
	s.process.post(func(mono.Time) { s.Send(&notice.Message, nil) })
}

func (s socket) Joined(_ signalling.Media, heartbeats bool) {
	if heartbeats {
		s.beatAt = s.process.host.now.Add(protocol.HeartbeatAfter)
		s.beat(0)
	}
}

var heartbeat = &protocol.Message{Type: protocol.Heartbeat}

// beat sends a heartbeat if one is due, and plans the next look.
func (s socket) beat(mono.Time) {
	w := s.process.host.world
	if w.now >= s.beatAt {
		s.beatAt = w.now.Add(protocol.HeartbeatAfter)
		s.Send(heartbeat, nil)
	}
	w.after(s.beatAt.Sub(w.now), func() { s.post(schedule.ToAll, s.beat) })
}

// write sends all that is held when its turn comes, for the cost of one message. A real socket too is in the queue only once.
func (c *conn) write() {
	p := c.process
	if c.writing || len(c.held) == 0 {
		return
	}
	var messages []*protocol.Message
	c.writing = true
	p.addLateChore(&p.load.messages, messageCost, func() { messages, c.held, c.writing = c.held, nil, false }, func() {
		if c.beatAt != 0 {
			c.beatAt = p.host.now.Add(protocol.HeartbeatAfter)
		}
		for _, m := range messages {
			c.log("to", m)
			if a := p.host.application; a != nil {
				a.see(c.meeting, m)
			}
			c.client.Message(p.host.now, m)
		}
	})
}

// writeHeld writes the notices that have waited long enough, and returns when the next will have.
func (p *process) writeHeld(now mono.Time) mono.Time {
	for ; len(p.waiting) > 0; p.waiting = p.waiting[1:] {
		next := p.waiting[0]
		if next.at > now {
			return next.at
		}
		next.conn.waiting = false
		next.conn.write()
	}
	return mono.Never
}

func (s socket) Close() {
	p := s.process
	s.write()
	s.closed = true
	p.addChore(&p.load.messages, 0, func() {
		p.conns = slices.DeleteFunc(p.conns, func(other *conn) bool { return other == s.conn })
		s.client.Close(p.host.now, errClosed)
	})
}
