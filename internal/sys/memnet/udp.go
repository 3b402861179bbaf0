package memnet

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"syscall"
	"time"

	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/udp"
)

// portPackets is how many a socket holds. Further ones are dropped.
const portPackets = 4096

// port is a udp.Port.
type port struct {
	file
	options         udp.Options
	wakeUp          *port
	queue, refusals []udp.Packet
	drops           uint64
}

// ListenUDP is udp.Listen.
func (n *Network) ListenUDP(addr netip.AddrPort, options udp.Options) (*udp.Socket, error) {
	return n.listenUDP(nil, addr, options)
}

func (n *Network) listenUDP(machine *Machine, addr netip.AddrPort, options udp.Options) (*udp.Socket, error) {
	p, err := n.bind(machine, addr, options)
	if err != nil {
		return nil, err
	}
	var wakeUp *udp.Socket
	if p.wakeUp != nil {
		wakeUp = udp.SocketOn(p.wakeUp, p.addr, nil)
	}
	return udp.SocketOn(p, p.addr, wakeUp), nil
}

func (n *Network) bind(machine *Machine, addr netip.AddrPort, options udp.Options) (*port, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	addr = n.choose(addr)
	if n.ports[addr] != nil {
		return nil, fmt.Errorf("listen on UDP %s: %w", addr, syscall.EADDRINUSE)
	}
	open := func() *port {
		p := &port{file: file{machine: machine}, options: options}
		n.open(&p.file, addr, func() bool { return len(p.queue)+len(p.refusals) > 0 })
		return p
	}
	p := open()
	if options.WakeUp != 0 {
		p.wakeUp = open()
	}
	n.ports[addr], p.abort = p, p.unbind
	return p, nil
}

func (p *port) Send(path udp.Path, packet []byte) {
	n, data := p.network, slices.Clone(packet)
	n.cpu.charge(p.addr)
	n.mu.Lock()
	defer n.mu.Unlock()
	if p.machine.isPaused() {
		p.machine.unsent = append(p.machine.unsent, func() { p.send(path, data) })
	} else {
		p.send(path, data)
	}
}

func (p *port) send(path udp.Path, data []byte) {
	n := p.network
	delay, lost := n.draw(p.addr, path.Remote)
	if n.ports[p.addr] != p || lost || n.parts(p.addr, path.Remote) {
		return
	}
	n.sendDatagram(delay, func() {
		to := n.ports[netip.AddrPortFrom(path.Remote.Addr().Unmap(), path.Remote.Port())]
		switch {
		case to == nil && p.options.Refusals:
			p.refusals = append(p.refusals, udp.Packet{Path: udp.Path{Remote: path.Remote}, Data: data, At: mono.Now()})
			p.notify()
		case to == nil, len(data) == 0, len(data) > udp.MaxPacket:
		case to.wakeUp != nil && data[0] == to.options.WakeUp:
			to.wakeUp.arrive(p.addr, data)
		default:
			to.arrive(p.addr, data)
		}
	})
}

// HoldUDP keeps all datagrams on their way until release, as a full queue does. Streams go on.
func (n *Network) HoldUDP() (release func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	held := new([]func())
	n.held = held
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.held = nil
		for _, arrive := range *held {
			n.send(arrive)
		}
	}
}

// sendDatagram needs the mutex.
func (n *Network) sendDatagram(delay time.Duration, arrive func()) {
	if n.held != nil {
		*n.held = append(*n.held, arrive)
	} else {
		n.sendAfter(delay, arrive)
	}
}

func (p *port) arrive(from netip.AddrPort, data []byte) {
	if len(p.queue) == portPackets {
		p.drops++
		return
	}
	p.queue = append(p.queue, udp.Packet{Path: udp.Path{Remote: from}, Data: data, At: mono.Now()})
	p.notify()
}

func (p *port) Receive(packets []udp.Packet, most int) []udp.Packet {
	p.network.cpu.pay(p.addr)
	p.network.mu.Lock()
	defer p.network.mu.Unlock()
	most = min(most, len(p.queue))
	for _, packet := range p.queue[:most] {
		if !p.options.Timestamps {
			packet.At = mono.Now()
		}
		packets = append(packets, packet)
	}
	p.queue = p.queue[most:]
	return packets
}

func (p *port) Refusal(buffer []byte) (packet udp.Packet, found bool) {
	p.network.mu.Lock()
	defer p.network.mu.Unlock()
	if len(p.refusals) == 0 {
		return packet, false
	}
	packet, p.refusals = p.refusals[0], p.refusals[1:]
	packet.Data = buffer[:copy(buffer, packet.Data)]
	return packet, true
}

func (p *port) Drops() uint64 {
	p.network.mu.Lock()
	defer p.network.mu.Unlock()
	return p.drops
}

func (p *port) Close() error {
	p.network.mu.Lock()
	defer p.network.mu.Unlock()
	p.unbind()
	return p.release()
}

func (p *port) unbind() {
	if p.network.ports[p.addr] == p {
		delete(p.network.ports, p.addr)
	}
}

// PacketConn is a UDP socket whose reads block, with the methods of a net.UDPConn that tests use.
type PacketConn struct {
	port     *port
	deadline time.Time
}

// ListenPacket binds a PacketConn to a free port.
func (n *Network) ListenPacket() (*PacketConn, error) {
	p, err := n.bind(nil, netip.AddrPortFrom(n.addr, 0), udp.Options{})
	return &PacketConn{port: p}, err
}

// ReadFromUDPAddrPort is net.UDPConn's.
func (c *PacketConn) ReadFromUDPAddrPort(into []byte) (int, netip.AddrPort, error) {
	p := c.port
	p.network.mu.Lock()
	defer p.network.mu.Unlock()
	for len(p.queue) == 0 && !p.closed {
		if !p.await(c.deadline) {
			return 0, netip.AddrPort{}, os.ErrDeadlineExceeded
		}
	}
	if p.closed {
		return 0, netip.AddrPort{}, net.ErrClosed
	}
	packet := p.queue[0]
	p.queue = p.queue[1:]
	return copy(into, packet.Data), packet.Remote, nil
}

// WriteToUDPAddrPort is net.UDPConn's.
func (c *PacketConn) WriteToUDPAddrPort(packet []byte, to netip.AddrPort) (int, error) {
	c.port.Send(udp.Path{Remote: to}, packet)
	return len(packet), nil
}

// SetReadDeadline is net.UDPConn's.
func (c *PacketConn) SetReadDeadline(deadline time.Time) error {
	c.port.network.mu.Lock()
	defer c.port.network.mu.Unlock()
	if c.port.closed {
		return net.ErrClosed
	}
	c.deadline = deadline
	c.port.changed.Broadcast()
	return nil
}

// LocalAddr is net.UDPConn's.
func (c *PacketConn) LocalAddr() net.Addr { return net.UDPAddrFromAddrPort(c.port.addr) }

// Close is net.UDPConn's.
func (c *PacketConn) Close() error { return c.port.Close() }
