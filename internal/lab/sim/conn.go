package sim

import (
	"bytes"
	"encoding/json"
	"slices"

	"trunkline/internal/lab/crowd"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// conn is a relay's end of one client's connection. With seat, it is the model of package desk.
type conn struct {
	process   *process // nil if none was listening
	client    crowd.Line
	seat      *seat // nil until a join is accepted
	connected bool  // its media is
	closed    bool
}

// Accept implements crowd.World. The system accepts for a process that is paused.
func (w *world) Accept(relay int, client crowd.Line) crowd.Line {
	p := w.hosts[relay].process
	c := &conn{process: p, client: client}
	if p == nil {
		w.after(turnTime, func() { client.Close(w.now, errRefused) })
		return c
	}
	p.conns = append(p.conns, c)
	c.post(func(mono.Time) {
		hello := p.host.hello()
		hello.Reason, hello.Starting, hello.Apart = p.obstacle(false), !p.joined, p.joined && p.cascade.Mesh.Apart()
		hello.Company = p.cascade.Mesh.Company()
		c.send(hello)
	})
	return c
}

func (h *host) hello() *protocol.Message {
	describe := func(h *host) protocol.Relay {
		return protocol.Relay{Name: h.Name, Region: h.layout.Regions[h.Region].Name, URL: h.Name}
	}
	const perRegion, regions = 8, 5
	hello, nearest := &protocol.Message{Type: protocol.Hello, Relay: new(describe(h))}, h.layout.Nearest(h.Region)
	for _, region := range nearest[:min(regions, len(nearest))] {
		members := h.layout.Regions[region].Relays
		for i := range min(perRegion, len(members)) {
			hello.Relays = append(hello.Relays, describe(h.byID[members[(h.index+i)%len(members)].ID]))
		}
	}
	return hello
}

// obstacle says why a join would be refused, or is empty.
func (p *process) obstacle(lastResort bool) protocol.Reason {
	switch {
	case p.drainingSince != 0:
		return protocol.Draining
	case p.stranded && !lastResort:
		return protocol.Stranded
	}
	return ""
}

func (p *process) tellAll(message protocol.Message) {
	for _, c := range p.conns {
		if c.seat != nil {
			c.send(new(message))
		}
	}
}

// post has the process do something for the connection in its next turn, if that is still open.
func (c *conn) post(task func(now mono.Time)) {
	if c.process != nil {
		c.process.post(func(now mono.Time) {
			if !c.closed {
				task(now)
			}
		})
	}
}

// Message implements crowd.Line.
func (c *conn) Message(_ mono.Time, m *protocol.Message) {
	c.post(func(now mono.Time) {
		switch c.log("from", m); {
		case m.Type == protocol.Ping:
			c.send(&protocol.Message{Type: protocol.Pong})
		case c.seat == nil:
			c.join(now, m)
		default:
			c.seat.handle(now, m)
		}
	})
}

// Datagram implements crowd.Line.
func (c *conn) Datagram(arrived mono.Time, packet []byte) {
	packet = bytes.Clone(packet)
	c.post(func(now mono.Time) {
		switch {
		case isFlight(packet):
			if c.sendDatagram(packet); packet[0] == lastFlight && !c.connected {
				c.connected = true
				c.seat.holder.InUse()
				c.seat.media.Connect(now, &downlink{conn: c})
			}
		case isRTCP(packet):
			c.seat.media.ReceiveRTCP(now, packet)
		default:
			c.seat.media.ReceiveRTP(arrived.Add(c.process.offset), packet)
		}
	})
}

// Close implements crowd.Line.
func (c *conn) Close(mono.Time, error) {
	if c.seat != nil && !c.closed {
		c.process.host.logf("%s hangs up on %s", c.seat.name, c.process.host.Name)
	}
	c.post(func(mono.Time) { c.close("") })
}

func (c *conn) close(why protocol.Reason) {
	if c.closed {
		return
	}
	if c.seat != nil {
		c.seat.vacate(why)
	}
	if why != "" {
		c.send(&protocol.Message{Type: protocol.Closed, Reason: why})
	}
	p := c.process
	c.closed, p.conns = true, slices.DeleteFunc(p.conns, func(other *conn) bool { return other == c })
	c.client.Close(p.host.now, errClosed)
}

func (c *conn) send(m *protocol.Message) {
	if !c.closed {
		c.log("to", m)
		c.client.Message(c.process.host.now, m)
	}
}

func (c *conn) sendDatagram(packet []byte) {
	w := c.process.host.world
	w.result.trace(uint64(w.now) ^ uint64(len(packet))<<48)
	c.client.Datagram(w.now, packet)
}

func (c *conn) refuse(id uint64, why protocol.Reason) {
	c.send(&protocol.Message{Type: protocol.Refused, ID: id, Reason: why})
}

func (c *conn) log(way string, m *protocol.Message) {
	h := c.process.host
	if h.Log == nil || c.seat == nil || m.Type == protocol.Ping || m.Type == protocol.Pong || m.Type == protocol.Count {
		return
	}
	brief := *m
	brief.Token, brief.Offer, brief.SDP = "", "", ""
	text, _ := json.Marshal(brief) // a Message holds nothing that can fail to encode
	h.logf("%s %s %s %s", h.Name, way, c.seat.name, text)
}
