package shard

import (
	"slices"

	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/schedule"
	"trunkline/internal/sys/udp"
	"trunkline/internal/webrtc/rtc"
)

// mostPaths is how many addresses lead to one client. A new one replaces the oldest.
const mostPaths = 8

// port reads the socket and finds each packet's client. The first loop's goroutine owns it.
type port struct {
	loop    *loop
	byUfrag map[string]*Client
	byPath  map[udp.Path]*Client
	// unproven are the latest checks. A handshake may follow its check before the client's shard has
	// verified that and bound the path. The connection itself ignores a path that has not passed.
	unproven [schedule.Batch]claim
	checks   int
	own      []addressed // the first loop's part of the present batch
	handed   []*loop     // those with packets from the present batch
}

type claim struct {
	path   udp.Path
	client *Client
}

func newPort(l *loop) *port {
	return &port{loop: l, byUfrag: map[string]*Client{}, byPath: map[udp.Path]*Client{}}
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

func (p *port) dispatch(packets []udp.Packet) {
	p.loop.now = mono.Now()
	for _, packet := range packets {
		c := p.clientOf(packet)
		if c == nil {
			continue
		}
		if c.loop == p.loop {
			p.own = append(p.own, addressed{c, packet})
			continue
		}
		c.loop.mail.addPacket(c, packet)
		if rtc.IsRTCP(packet.Data) {
			c.loop.runner.Load().Nudge()
		} else if !slices.Contains(p.handed, c.loop) {
			p.handed = append(p.handed, c.loop)
		}
	}
	for _, l := range p.handed {
		l.runner.Load().Wake()
	}
	deliver(p.own)
	p.loop.tellCascade()
	clear(p.own)
	p.handed, p.own = p.handed[:0], p.own[:0]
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
