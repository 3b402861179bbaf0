package udp

import (
	"net/netip"
	"time"
)

// Port is a socket on a network other than the kernel's. No method waits for the network.
type Port interface {
	// Descriptor is for a Poller of the same network.
	Descriptor() int
	// Receive appends up to most of the packets that wait.
	Receive(packets []Packet, most int) []Packet
	// Send must not keep the packet.
	Send(path Path, packet []byte)
	Refusal(buffer []byte) (Packet, bool)
	Drops() uint64
	Close() error
}

// SocketOn returns a Socket for a Port that is bound to addr. wakeUp may be nil.
func SocketOn(port Port, addr netip.AddrPort, wakeUp *Socket) *Socket {
	return &Socket{fd: port.Descriptor(), port: port, addr: addr, ipv6: addr.Addr().Is6(), wakeUp: wakeUp}
}

// Refusal returns the next packet that has come back from a closed port: where it was sent, and as much of its
// start as fits buffer. Other errors from the network are dropped.
func (s *Socket) Refusal(buffer []byte) (Packet, bool) {
	if s.port != nil {
		return s.port.Refusal(buffer)
	}
	return s.refusal(buffer)
}

// Errored reports whether a read or a send has met an error since the last call. The kernel fails the next of those for each Refusal.
func (s *Socket) Errored() bool {
	woken := s.wakeUp != nil && s.wakeUp.Errored()
	return s.errored.Swap(false) || woken || s.port != nil
}

// Drops counts what was thrown away because the receive buffer was full. With GRO, a run of packets counts once.
func (s *Socket) Drops() uint64 {
	if s.port != nil {
		return s.port.Drops()
	}
	return s.drops()
}

// Poller watches descriptors for a Waiter, as epoll does.
type Poller interface {
	Add(fd, id int) error
	Remove(fd int)
	// Wait appends the ids of the descriptors that are readable, once one is, the timeout ends, or Wake is called.
	Wait(timeout time.Duration, ready []int) []int
	Wake()
	Descriptor() int
	Close() error
}

// WaiterOn returns a Waiter for the descriptors of a Poller's network.
func WaiterOn(poller Poller) *Waiter { return &Waiter{poller: poller} }
