package ingest

import (
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	srt "github.com/datarhei/gosrt"
	srtpacket "github.com/datarhei/gosrt/packet"

	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/udp"
)

// SRTListener stands before the library's, which refuses versions and settings that make no difference to a receiver.
// That has no option for them, and takes no socket. So it listens on loopback, and each caller's packets pass through a socket of their own.
type SRTListener struct {
	inner      srt.Listener
	complaints srt.Logger // of handshakes
	socket     *udp.Socket
	waiter     *udp.Waiter

	mu      sync.Mutex
	callers map[int]*caller // by the port of their socket
	byPath  map[udp.Path]*caller
	closed  bool
}

type caller struct {
	path    udp.Path
	socket  *udp.Socket
	packets int
	heardAt time.Time
}

var loopback = netip.MustParseAddrPort("127.0.0.1:0")

// ListenSRT binds a UDP address for ServeSRT.
func ListenSRT(address string) (*SRTListener, error) {
	resolved, err := net.ResolveUDPAddr("udp", address)
	if err != nil {
		return nil, err
	}
	l := &SRTListener{complaints: srt.NewLogger([]string{"handshake:recv:error"}), callers: map[int]*caller{}, byPath: map[udp.Path]*caller{}}
	l.socket, err = udp.Listen(netip.AddrPortFrom(cmp.Or(resolved.AddrPort().Addr().Unmap(), netip.IPv6Unspecified()), uint16(resolved.Port)), udp.Options{})
	if err != nil {
		return nil, err
	}
	l.waiter, err = udp.NewParkedWaiter()
	if err != nil {
		return nil, errors.Join(err, l.socket.Close())
	}
	config := srt.DefaultConfig()
	config.PeerIdleTimeout, config.Logger = idleTimeout, l.complaints
	err = l.waiter.Add(l.socket, 0)
	if err == nil {
		l.inner, err = srt.Listen("srt", loopback.String(), config)
	}
	if err != nil {
		return nil, errors.Join(err, l.waiter.Close(), l.socket.Close())
	}
	go l.run()
	return l, nil
}

// Addr is what it is bound to.
func (l *SRTListener) Addr() netip.AddrPort { return l.socket.Addr() }

// Close ends its connections.
func (l *SRTListener) Close() {
	l.inner.Close()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.closed = true
	l.waiter.Wake()
}

// callerBehind gives the true address for one that the library has seen.
func (l *SRTListener) callerBehind(seen net.Addr) net.Addr {
	l.mu.Lock()
	defer l.mu.Unlock()
	if c := l.callers[int(netip.MustParseAddrPort(seen.String()).Port())]; c != nil {
		return net.UDPAddrFromAddrPort(c.path.Remote)
	}
	return seen
}

func (l *SRTListener) run() {
	reader, writer := udp.NewReader(32), udp.NewWriter()
	inner := udp.Path{Remote: netip.MustParseAddrPort(l.inner.Addr().String())}
	for closed := false; !closed; {
		ready := l.waiter.Wait(mono.Never)
		l.mu.Lock()
		for _, id := range ready {
			if c := l.callers[id]; c != nil {
				for _, packet := range reader.Read(c.socket) {
					if packet.Remote == inner.Remote {
						writer.Send(l.socket, c.path, packet.Data)
					}
				}
			} else if id == 0 {
				for _, packet := range reader.Read(l.socket) {
					if c := l.callerOn(packet.Path, writer); c != nil {
						c.packets, c.heardAt = c.packets+1, time.Now()
						restate(packet.Data)
						writer.Send(c.socket, inner, packet.Data)
					}
				}
			}
		}
		writer.Flush()
		closed = l.closed
		l.mu.Unlock()
	}
	_ = errors.Join(l.waiter.Close(), l.socket.Close())
	for _, c := range l.callers { // which only this goroutine changes
		_ = c.socket.Close()
	}
}

// callerOn makes room for a newcomer at the cost of one that has gone quiet, or else has sent least. It is nil if there is no socket to be had.
func (l *SRTListener) callerOn(path udp.Path, writer *udp.Writer) *caller {
	if c := l.byPath[path]; c != nil {
		return c
	}
	if len(l.callers) >= maxConnections {
		worth := func(c *caller) int {
			if time.Since(c.heardAt) > idleTimeout {
				return 0
			}
			return c.packets
		}
		least := slices.MinFunc(slices.Collect(maps.Values(l.callers)), func(a, b *caller) int { return cmp.Compare(worth(a), worth(b)) })
		writer.Flush()
		l.waiter.Remove(least.socket)
		delete(l.callers, int(least.socket.Addr().Port()))
		delete(l.byPath, least.path)
		_ = least.socket.Close()
	}
	socket, err := udp.Listen(loopback, udp.Options{})
	if err != nil {
		return nil
	}
	c, port := &caller{path: path, socket: socket}, int(socket.Addr().Port())
	if l.waiter.Add(socket, port) != nil {
		_ = socket.Close()
		return nil
	}
	l.callers[port], l.byPath[path] = c, c
	return c
}

// restate gives a caller's request the version and flags that the library insists on (draft-sharabayko-srt, section 3.2.1.1).
// The flags that it adds say how the caller would receive, or that it may drop late packets.
func restate(packet []byte) {
	const handshake, firstRequest, request, header, fields = 0x8000_0000, 0xffff_0001, 1, 16, 48
	word := func(at int) uint32 { return binary.BigEndian.Uint32(packet[at:]) }
	at, version, flags := header, uint32(0x010200), srtpacket.SRTFLAG_TLPKTDROP
	switch {
	case len(packet) >= header+8 && word(0) == firstRequest:
		packet[at+7] &^= byte(srtpacket.SRTFLAG_PACKET_FILTER) // which it could not use
	case len(packet) >= header+fields+12 && word(0) == handshake && word(header) == 5 && word(header+fields)>>16 == request:
		at, version, flags = header+fields+4, srt.SRT_VERSION, flags|srtpacket.SRTFLAG_PERIODICNAK|srtpacket.SRTFLAG_TSBPDRCV
		version = max(version, word(at))
	default:
		return
	}
	binary.BigEndian.PutUint32(packet[at:], version)
	binary.BigEndian.PutUint32(packet[at+4:], word(at+4)|flags)
}
