// Package mediaproxy carries a client's media between two hosts of a lab, so that the audit can tell
// what the relay did from what the network between them did.
//
// The Proxy runs on the relay's host. It numbers each datagram that the relay sends, and adds its kernel's date.
// The client's Flow hands them on in that order, and each at most once. A number that it skips is the lab's own drop.
package mediaproxy

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"trunkline/internal/base/pack"
	"trunkline/internal/lab/hosts"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/udp"
)

const (
	// idleAfter outlasts a relay's patience with a silent client.
	idleAfter = time.Minute
	readBatch = 32
)

// Proxy stands in for other hosts' clients before this host's relays.
type Proxy struct {
	members hosts.Members
	ports   []uint16
	gro     bool // as for the clients' own sockets, since it changes what a relay's sends cost
	outside *udp.Socket
	waiter  *udp.Waiter
	reader  *udp.Reader
	writer  *udp.Writer
	flows   map[flowKey]*standIn
	sockets map[int]*standIn // by descriptor
	pipes   map[int]*pipe    // by host
	piping  sync.WaitGroup
	scratch pack.Writer
	closing atomic.Bool
	done    chan error
}

type flowKey struct {
	client netip.AddrPort
	id     uint32
}

// standIn is the socket that a relay takes for one client's.
type standIn struct {
	flowKey
	socket  *udp.Socket
	pipe    *pipe
	passed  uint64
	heardAt mono.Time
}

// Start is called on every host, and listens on UDP at its address. It passes datagrams on only from the others, and to these ports of its own.
func Start(ctx context.Context, group *hosts.Group, ports []uint16, gro bool) (*Proxy, error) {
	pipes := map[int]*pipe{}
	for host := range group.Count() {
		if host == group.Self {
			continue
		}
		conn, err := group.Connect(ctx, host, hosts.ForMedia)
		if err != nil {
			return nil, err
		}
		pipes[host] = &pipe{conn: conn, batches: make(chan []byte, mostBatches)}
	}
	outside, err := udp.Listen(group.Addresses[group.Self], udp.Options{})
	if err != nil {
		return nil, err
	}
	waiter, err := udp.NewParkedWaiter()
	if err != nil {
		return nil, errors.Join(err, outside.Close())
	}
	p := &Proxy{
		members: group.Members, pipes: pipes, ports: ports, gro: gro, outside: outside, waiter: waiter, reader: udp.NewReader(readBatch), writer: udp.NewWriter(),
		flows: map[flowKey]*standIn{}, sockets: map[int]*standIn{}, done: make(chan error, 1),
	}
	for _, pipe := range pipes {
		p.piping.Go(pipe.write)
		p.piping.Go(func() { pipe.deliver(outside, group.Address()) })
	}
	go func() { p.done <- p.run() }()
	return p, nil
}

// Close returns any error that had stopped the Proxy before.
func (p *Proxy) Close() error {
	p.closing.Store(true)
	p.waiter.Wake()
	err := <-p.done
	p.expire(mono.Never)
	for _, pipe := range p.pipes {
		_ = pipe.conn.Close() // the group may have done so
		close(pipe.batches)
	}
	p.piping.Wait()
	return errors.Join(err, p.outside.Close(), p.waiter.Close())
}

func (p *Proxy) run() error {
	err := p.waiter.Add(p.outside, p.outside.Descriptor())
	for expireAt := mono.Now(); err == nil && !p.closing.Load(); {
		for _, descriptor := range p.waiter.Wait(expireAt) {
			if s := p.sockets[descriptor]; s != nil {
				p.passDown(s)
			} else {
				err = p.passUp()
			}
		}
		p.writer.Flush()
		for _, pipe := range p.pipes {
			pipe.flush()
		}
		if now := mono.Now(); now >= expireAt {
			p.expire(now.Add(-idleAfter))
			expireAt = now.Add(idleAfter)
		}
	}
	return err
}

func (p *Proxy) passUp() error {
	for _, packet := range p.reader.Read(p.outside) {
		r := pack.NewReader(packet.Data)
		key, pipe, port := flowKey{packet.Remote, r.Uint32()}, p.pipes[int(r.Uint16())], r.Uint16()
		isHost := slices.ContainsFunc(p.members.Addresses, func(host netip.AddrPort) bool { return host.Addr() == key.client.Addr() })
		if !r.OK() || !isHost || pipe == nil || !slices.Contains(p.ports, port) {
			continue
		}
		s, err := p.standInFor(key)
		if err != nil {
			return err
		}
		s.heardAt, s.pipe = packet.At, pipe
		p.writer.Send(s.socket, udp.Path{Remote: netip.AddrPortFrom(p.members.Address(), port)}, r.Rest())
	}
	return nil
}

func (p *Proxy) standInFor(key flowKey) (*standIn, error) {
	if s := p.flows[key]; s != nil {
		return s, nil
	}
	socket, err := udp.Listen(netip.AddrPortFrom(p.members.Address(), 0), udp.Options{GRO: p.gro, Timestamps: true})
	if err != nil {
		return nil, err
	}
	s := &standIn{flowKey: key, socket: socket}
	p.flows[key], p.sockets[socket.Descriptor()] = s, s
	return s, p.waiter.Add(socket, socket.Descriptor())
}

// passDown skips a number for each of the socket's own drops.
func (p *Proxy) passDown(s *standIn) {
	packets := p.reader.Read(s.socket)
	drops := s.socket.Drops()
	for _, packet := range packets {
		s.passed++
		p.scratch = p.scratch[:0].Uint32(s.id).Uint(s.passed + drops).Int(int64(packet.At)).Fixed(packet.Data)
		s.pipe.add(s.client.Port(), p.scratch)
	}
}

func (p *Proxy) expire(heardBefore mono.Time) {
	for descriptor, s := range p.sockets {
		if s.heardAt < heardBefore {
			p.waiter.Remove(s.socket)
			_ = s.socket.Close() // it has nothing unsent
			delete(p.sockets, descriptor)
			delete(p.flows, s.flowKey)
		}
	}
}
