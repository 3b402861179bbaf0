// Package udp moves datagrams in batches, on sockets that Go's poller does not watch.
//
// A loop owns one Reader, one Writer and one Waiter, and uses them with any number of Sockets.
// Several loops may use one Socket at once. Nothing here allocates per packet. Linux gets
// recvmmsg, sendmmsg and segmentation offload; other systems get one system call per packet.
package udp

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"trunkline/internal/sys/mono"
)

const (
	// MaxPacket is the largest datagram that is read or written. Longer ones are dropped.
	MaxPacket = 2048
	// defaultBuffer holds about 100 ms of a full trunk. The kernel only uses what is queued.
	defaultBuffer = 8 << 20
)

// Path is the two ends of a datagram. To reply, send on the Path that a packet came on.
type Path struct {
	Remote netip.AddrPort
	// Local is the address that the peer contacted. Only sockets on a wildcard address set it.
	Local netip.Addr
	// DSCP marks the packets that are sent on it. Only Linux does so.
	DSCP uint8
}

// Packet is one datagram that was read.
type Packet struct {
	Path
	Data []byte
	// At is when the kernel received it if the socket has Timestamps, else when it was read.
	At mono.Time
}

// Segments is datagrams that came together. All but the last are Segment bytes long.
type Segments struct {
	Packet
	Segment int
}

// Next takes the first datagram off a run that has some Data left.
func (r *Segments) Next() (datagram []byte) {
	size := min(r.Segment, len(r.Data))
	datagram, r.Data = r.Data[:size:size], r.Data[size:]
	return datagram
}

func appendSingly(batches []Segments, packets []Packet) []Segments {
	for _, packet := range packets {
		batches = append(batches, Segments{packet, len(packet.Data)})
	}
	return batches
}

// Options configure a Socket. The zero value is a good default.
type Options struct {
	// GRO lets the kernel deliver runs of packets at once. Readers still return them one by one.
	GRO bool
	// Timestamps asks for the kernel's receive times.
	Timestamps bool
	// Refusals keeps the packets that come back from a closed port. The owner must call Socket.Refusal whenever it has Errored.
	Refusals bool
	// WakeUp, unless zero, is the first byte of the packets that go to Socket.WakeUp instead.
	WakeUp byte
	// Shared lets it bind an address that another socket has, if that allows it.
	Shared bool
	// NoOffload sends every packet by itself.
	NoOffload bool
	// Buffer is the size of each kernel buffer in bytes: 8 MiB by default, and within the system's
	// limit for an unprivileged process.
	Buffer int
	// Log is told once of trouble with offload; the default is slog.Default. If given, it also gets BufferAdvice.
	Log *slog.Logger
}

// Socket is a bound UDP socket.
type Socket struct {
	fd       int
	port     Port // nil for a socket of the kernel
	outlet   outlet
	wakeUp   *Socket
	options  Options
	addr     netip.AddrPort
	ipv6     bool
	log      *slog.Logger
	offload  bool
	closed   atomic.Bool
	unsent   atomic.Uint64
	wildcard bool

	errored       atomic.Bool // since the last Errored
	offloadFailed atomic.Bool // on some path
}

// Listen binds a socket. Port 0 picks a free port, and [::] serves IPv4 as well as IPv6, or alone where the kernel has no IPv6.
func Listen(addr netip.AddrPort, options Options) (*Socket, error) {
	if !addr.IsValid() {
		return nil, fmt.Errorf("listen on UDP: %w", unix.EADDRNOTAVAIL)
	}
	addr = netip.AddrPortFrom(addr.Addr().Unmap(), addr.Port())
	s := &Socket{
		options:  options,
		ipv6:     addr.Addr().Is6(),
		wildcard: addr.Addr().IsUnspecified(),
		log:      cmp.Or(options.Log, slog.Default()),
	}
	s.options.Buffer = cmp.Or(options.Buffer, defaultBuffer)
	err := s.open()
	if s.ipv6 && s.wildcard && errors.Is(err, unix.EAFNOSUPPORT) {
		return Listen(netip.AddrPortFrom(netip.IPv4Unspecified(), addr.Port()), options)
	}
	if err == nil {
		err = s.bind(addr, s.options)
		if err == nil && options.WakeUp != 0 {
			err = s.openWakeUp()
		}
		if err != nil {
			_ = unix.Close(s.fd)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("listen on UDP %s: %w", addr, err)
	}
	if advice := s.bufferAdvice(); advice != "" && options.Log != nil {
		s.log.Warn(advice, "socket", s.addr)
	}
	return s, nil
}

func (s *Socket) open() (err error) {
	family := unix.AF_INET
	if s.ipv6 {
		family = unix.AF_INET6
	}
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	s.fd, err = unix.Socket(family, unix.SOCK_DGRAM, 0)
	if err == nil {
		unix.CloseOnExec(s.fd)
	}
	return err
}

func (s *Socket) bind(addr netip.AddrPort, options Options) error {
	if s.ipv6 {
		if err := unix.SetsockoptInt(s.fd, unix.IPPROTO_IPV6, unix.IPV6_V6ONLY, 0); err != nil {
			return err
		}
	}
	if options.Shared {
		if err := unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1); err != nil {
			return err
		}
	}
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

// WakeUp is a second socket on the same address, for a loop to watch while it lets other packets wait.
// It is nil without Options.WakeUp, and on systems other than Linux.
func (s *Socket) WakeUp() *Socket { return s.wakeUp }

// Unsent counts the packets that the kernel refused to send.
func (s *Socket) Unsent() uint64 { return s.unsent.Load() }

// Close releases the socket. Stop every loop that uses it, and flush its Writers, first.
func (s *Socket) Close() error {
	if s == nil || s.closed.Swap(true) {
		return nil
	}
	if s.port != nil {
		return errors.Join(s.wakeUp.Close(), s.port.Close())
	}
	return errors.Join(s.wakeUp.Close(), s.closeOutlet(), unix.Close(s.fd))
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
