package shard

import (
	"slices"
	"time"

	"trunkline/internal/mono"
	"trunkline/internal/rtc"
	"trunkline/internal/udp"
)

const (
	readBatch = 32
	// readRounds bounds one visit to the socket, so that a flood cannot keep the shard from sending.
	readRounds = 8
	// mostPaths is how many addresses lead to one client. A new one replaces the oldest.
	mostPaths = 8

	// A crowd sends thousands of reports a second, and to wake for each would cost more than to read it.
	// So above busyReads wakes in a busySpan the port is read every readInterval instead.
	busyReads    = 100
	busySpan     = 100 * time.Millisecond
	readInterval = 4 * time.Millisecond
)

// port reads the socket and finds each packet's client. The first loop's goroutine owns it.
type port struct {
	loop    *loop
	reader  *udp.Reader
	byUfrag map[string]*Client
	byPath  map[udp.Path]*Client
	// unproven are the latest checks. A handshake may follow its check before the client's shard has
	// verified that and bound the path. The connection itself ignores a path that has not passed.
	unproven [readBatch]claim
	checks   int
	handed   []*loop // those with packets from the present batch

	watched bool // whether a packet wakes the loop
	readAt  mono.Time
	packets int // in the present span
	spanEnd mono.Time
}

type claim struct {
	path   udp.Path
	client *Client
}

func newPort(l *loop) (*port, error) {
	p := &port{loop: l, reader: udp.NewReader(readBatch), byUfrag: map[string]*Client{}, byPath: map[udp.Path]*Client{}, watched: true}
	return p, l.waiter.Add(l.pool.socket, 0)
}

func (p *port) add(c *Client) { p.byUfrag[c.ufrag] = c }

func (p *port) remove(c *Client) {
	if p.byUfrag[c.ufrag] == c {
		delete(p.byUfrag, c.ufrag)
	}
	for _, path := range c.paths {
		p.unbind(c, path)
	}
	for i := range p.unproven {
		if p.unproven[i].client == c {
			p.unproven[i] = claim{}
		}
	}
}

// bind has the first loop lead a path to a client that has proved to be at it.
func (l *loop) bind(c *Client, path udp.Path) {
	if c.loop == l {
		l.port.bind(c, path)
	} else {
		l.post(func(mono.Time) { l.port.bind(c, path) })
	}
}

func (p *port) bind(c *Client, path udp.Path) {
	if p.byUfrag[c.ufrag] != c {
		return
	}
	p.byPath[path] = c
	if slices.Contains(c.paths, path) {
		return
	}
	if len(c.paths) == mostPaths {
		p.unbind(c, c.paths[0])
		c.paths = slices.Delete(c.paths, 0, 1)
	}
	c.paths = append(c.paths, path)
}

func (p *port) unbind(c *Client, path udp.Path) {
	if p.byPath[path] == c {
		delete(p.byPath, path)
	}
}

// read takes what has arrived, if it is time to, and returns when to read again without being woken.
func (p *port) read(now mono.Time) mono.Time {
	if !p.watched && now < p.readAt.Add(-readInterval/2) {
		return p.readAt
	}
	p.readAt = now.Add(readInterval)
	for range readRounds {
		packets := p.reader.Read(p.loop.pool.socket)
		p.packets += len(packets)
		p.dispatch(packets)
		if !p.reader.More() {
			break
		}
	}
	p.chooseMode(now)
	switch {
	case p.reader.More():
		p.readAt = now
	case p.watched:
		return mono.Never
	}
	return p.readAt
}

func (p *port) chooseMode(now mono.Time) {
	if now < p.spanEnd {
		return
	}
	busy := p.packets > busyReads
	p.packets, p.spanEnd = 0, now.Add(busySpan)
	if busy && p.watched {
		p.loop.waiter.Remove(p.loop.pool.socket)
		p.watched = false
	} else if !busy && !p.watched {
		p.watched = p.loop.waiter.Add(p.loop.pool.socket, 0) == nil
	}
}

func (p *port) dispatch(packets []udp.Packet) {
	for _, packet := range packets {
		c := p.clientOf(packet)
		if c == nil {
			continue
		}
		if c.loop == p.loop {
			c.receive(packet)
		} else if c.loop.mail.addPacket(c, packet); !slices.Contains(p.handed, c.loop) {
			p.handed = append(p.handed, c.loop)
		}
	}
	for _, l := range p.handed {
		l.waiter.Wake()
	}
	p.handed = p.handed[:0]
}

// clientOf finds the client of an ICE check by its user name, and of all else by its path.
func (p *port) clientOf(packet udp.Packet) *Client {
	if ufrag, ok := rtc.Ufrag(packet.Data); ok {
		if p.byUfrag[ufrag] == nil {
			p.loop.takeMail() // it may have been attached since the loop last looked
		}
		c := p.byUfrag[ufrag]
		if c != nil {
			p.unproven[p.checks%len(p.unproven)] = claim{packet.Path, c}
			p.checks++
		}
		return c
	}
	if c := p.byPath[packet.Path]; c != nil {
		return c
	}
	for _, claim := range &p.unproven {
		if claim.path == packet.Path {
			return claim.client
		}
	}
	return nil
}
