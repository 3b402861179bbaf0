// Package udp moves datagrams in batches, on sockets that Go's poller does not watch.
//
// A loop owns one Reader, one Writer and one Waiter, and uses them with any number of Sockets.
// Several loops may use one Socket at once. Nothing here allocates per packet. Linux gets
// recvmmsg, sendmmsg and segmentation offload; other systems get one system call per packet.
package udp

import (
	"cmp"
	"fmt"
	"log/slog"
	"net/netip"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"trunkline/internal/sys/mono"
)

const (
	// MaxPacket is the largest datagram that is read or written. Longer ones are dropped.
	MaxPacket = 2048
	// defaultBuffer holds about 100 ms of a full trunk. The kernel only uses what is queued.
	defaultBuffer = 8 << 20
	// sendTimeout bounds how long a full send buffer can stall a loop.
	sendTimeout = 20 * time.Millisecond
)

// Path is the two ends of a datagram. To reply, send on the Path that a packet came on.
type Path struct {
	Remote netip.AddrPort
	// Local is the address that the peer contacted. Only sockets on a wildcard address set it.
	Local netip.Addr
}

// Packet is one datagram that was read.
type Packet struct {
	Path
	Data []byte
	// At is when the kernel received it if the socket has Timestamps, else when it was read.
	At mono.Time
}

// Options configure a Socket. The zero value is a good default.
type Options struct {
	// GRO lets the kernel deliver runs of packets at once. Readers still return them one by one.
	GRO bool
	// Timestamps asks for the kernel's receive times.
	Timestamps bool
	// ReusePort lets several sockets share the address. Linux spreads peers over them by hash.
	ReusePort bool
	// NoOffload sends every packet by itself.
	NoOffload bool
	// Buffer is the size of each kernel buffer in bytes: 8 MiB by default, and within the system's
	// limit for an unprivileged process.
	Buffer int
	// Log is told once if offload has to be turned off. The default is slog.Default.
	Log *slog.Logger
}

// Socket is a bound UDP socket.
type Socket struct {
	fd       int
	addr     netip.AddrPort
	ipv6     bool
	log      *slog.Logger
	offload  atomic.Bool
	closed   atomic.Bool
	unsent   atomic.Uint64
	wildcard bool

	metNarrowPath atomic.Bool
}

// Listen binds a socket. Port 0 picks a free port, and [::] serves IPv4 as well as IPv6.
func Listen(addr netip.AddrPort, options Options) (*Socket, error) {
	if !addr.IsValid() {
		return nil, fmt.Errorf("listen on UDP: %w", unix.EADDRNOTAVAIL)
	}
	addr = netip.AddrPortFrom(addr.Addr().Unmap(), addr.Port())
	s := &Socket{
		ipv6:     addr.Addr().Is6(),
		wildcard: addr.Addr().IsUnspecified(),
		log:      cmp.Or(options.Log, slog.Default()),
	}
	family := unix.AF_INET
	if s.ipv6 {
		family = unix.AF_INET6
	}
	var err error
	syscall.ForkLock.RLock()
	if s.fd, err = unix.Socket(family, unix.SOCK_DGRAM, 0); err == nil {
		unix.CloseOnExec(s.fd)
	}
	syscall.ForkLock.RUnlock()
	if err == nil {
		if err = s.bind(addr, options); err != nil {
			_ = s.Close()
		}
	}
	if err != nil {
		return nil, fmt.Errorf("listen on UDP %s: %w", addr, err)
	}
	return s, nil
}

func (s *Socket) bind(addr netip.AddrPort, options Options) error {
	if options.ReusePort {
		if err := unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1); err != nil {
			return err
		}
	}
	if s.ipv6 {
		if err := unix.SetsockoptInt(s.fd, unix.IPPROTO_IPV6, unix.IPV6_V6ONLY, 0); err != nil {
			return err
		}
	}
	timeout := unix.NsecToTimeval(int64(sendTimeout))
	if err := unix.SetsockoptTimeval(s.fd, unix.SOL_SOCKET, unix.SO_SNDTIMEO, &timeout); err != nil {
		return err
	}
	options.Buffer = cmp.Or(options.Buffer, defaultBuffer)
	if err := s.configure(options); err != nil {
		return err
	}
	if err := unix.Bind(s.fd, s.sockaddr(addr)); err != nil {
		return err
	}
	bound, err := unix.Getsockname(s.fd)
	s.addr = addrPort(bound)
	return err
}

// Addr is the address that the socket is bound to.
func (s *Socket) Addr() netip.AddrPort { return s.addr }

// Unsent counts the packets that the kernel refused to send.
func (s *Socket) Unsent() uint64 { return s.unsent.Load() }

// Close releases the socket. Stop every loop that uses it, and flush its Writers, first.
func (s *Socket) Close() error {
	if s.closed.Swap(true) {
		return nil
	}
	return unix.Close(s.fd)
}

// reaches reports whether the socket's family can address a peer.
func (s *Socket) reaches(peer netip.AddrPort) bool {
	return peer.IsValid() && (s.ipv6 || peer.Addr().Unmap().Is4())
}

func (s *Socket) sockaddr(addr netip.AddrPort) unix.Sockaddr {
	if s.ipv6 {
		return &unix.SockaddrInet6{Addr: addr.Addr().As16(), Port: int(addr.Port())}
	}
	return &unix.SockaddrInet4{Addr: addr.Addr().As4(), Port: int(addr.Port())}
}

func addrPort(addr unix.Sockaddr) netip.AddrPort {
	switch addr := addr.(type) {
	case *unix.SockaddrInet4:
		return netip.AddrPortFrom(netip.AddrFrom4(addr.Addr), uint16(addr.Port))
	case *unix.SockaddrInet6:
		return netip.AddrPortFrom(netip.AddrFrom16(addr.Addr).Unmap(), uint16(addr.Port))
	}
	return netip.AddrPort{}
}
