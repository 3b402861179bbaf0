package shard

import (
	"slices"
	"sync"

	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/schedule"
	"trunkline/internal/sys/udp"
	"trunkline/internal/webrtc/rtc"
)

// mostPaths is how many addresses lead to one client. A new one replaces the oldest.
const mostPaths = 8

// port reads the socket, as a task of the first loop, and finds each packet's client.
type port struct {
	stop func(last func())

	// The first loop's goroutine owns these.
	loop   *loop        // its shard
	found  []addressed  // the present batch
	strays []udp.Packet // the rest of it
	handed []*loop      // those with packets from the present batch

	mu      sync.Mutex
	byUfrag map[string]*Client
	byPath  map[udp.Path]*Client
	stray   func(udp.Packet) // see OnStray
	// unproven has the path of each client's latest check. A handshake may follow its check before the client's
	// shard has verified that and bound the path. The connection itself ignores a path that has not passed.
	unproven map[udp.Path]*Client
}

func newPort(l *loop) *port {
	p := &port{loop: l, byUfrag: map[string]*Client{}, byPath: map[udp.Path]*Client{}, unproven: map[udp.Path]*Client{}}
	p.stop = l.own.Add(schedule.Task{Socket: l.pool.socket, Receive: p.dispatch, Run: func(mono.Time) mono.Time { return mono.Never }})
	return p
}

func (p *port) add(c *Client) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.byUfrag[c.ufrag] = c
}

func (p *port) find(ufrag string) *Client {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.byUfrag[ufrag]
}

func (p *port) remove(c *Client) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.byUfrag[c.ufrag] == c {
		delete(p.byUfrag, c.ufrag)
	}
	for _, path := range c.paths {
		unbind(p.byPath, path, c)
	}
	unbind(p.unproven, c.claimed, c)
}

// bind leads a path to a client that has proved to be at it.
func (p *port) bind(c *Client, path udp.Path) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.byUfrag[c.ufrag] != c {
		return
	}
	p.byPath[path] = c
	if slices.Contains(c.paths, path) {
		return
	}
	if len(c.paths) == mostPaths {
		unbind(p.byPath, c.paths[0], c)
		c.paths = slices.Delete(c.paths, 0, 1)
	}
	c.paths = append(c.paths, path)
}

func unbind(clients map[udp.Path]*Client, path udp.Path, c *Client) {
	if clients[path] == c {
		delete(clients, path)
	}
}

func (p *port) dispatch(packets []udp.Packet) {
	p.mu.Lock()
	for _, packet := range packets {
		if c := p.clientOf(packet); c != nil {
			p.found = append(p.found, addressed{c, packet})
		} else if p.stray != nil {
			p.strays = append(p.strays, packet)
		}
	}
	stray := p.stray
	p.mu.Unlock()
	for _, packet := range p.strays {
		stray(packet)
	}
	p.strays = p.strays[:0]
	own := p.found[:0]
	for _, packet := range p.found {
		l := packet.client.loop
		if l == p.loop {
			own = append(own, packet)
			continue
		}
		l.mail.addPacket(packet.client, packet.Packet)
		if rtc.IsRTCP(packet.Data) {
			l.runner.Load().Nudge()
		} else if !slices.Contains(p.handed, l) {
			p.handed = append(p.handed, l)
		}
	}
	for _, l := range p.handed {
		l.runner.Load().Wake()
	}
	if slices.ContainsFunc(own, func(packet addressed) bool { return packet.client.edge == nil }) {
		p.loop.takeMail() // it has been attached since the shard last looked
	}
	p.loop.now = mono.Now()
	deliver(own)
	p.loop.tellCascade()
	clear(p.found)
	p.handed, p.found = p.handed[:0], p.found[:0]
}

// clientOf finds the client of an ICE check by its user name, and of all else by its path. It needs the mutex.
func (p *port) clientOf(packet udp.Packet) *Client {
	if ufrag, ok := rtc.Ufrag(packet.Data); ok {
		c := p.byUfrag[ufrag]
		if c != nil {
			unbind(p.unproven, c.claimed, c)
			p.unproven[packet.Path], c.claimed = c, packet.Path
		}
		return c
	}
	if c := p.byPath[packet.Path]; c != nil {
		return c
	}
	return p.unproven[packet.Path]
}
