// Package icetcp carries a client's packets over TCP (RFC 6544), each after its length (RFC 4571),
// on a port that it can share with HTTP and HTTPS.
package icetcp

import (
	"bufio"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"github.com/pion/stun/v4"
	"golang.org/x/sys/unix"

	"trunkline/internal/sys/udp"
)

const (
	lengthSize = 2
	// A stream is clogged while more than clogBytes wait, on top of unsentBytes in the kernel. Together
	// they hold one large keyframe, so a viewer that keeps up is never clogged for long.
	clogBytes   = 48 << 10
	unsentBytes = 32 << 10
	// maxBytes is far more than the frames that can have been begun before a stream clogged.
	maxBytes = 4 << 20
	// WriteTimeout ends a stream whose peer takes nothing.
	WriteTimeout = 15 * time.Second
)

// Stream is one TCP connection. One goroutine reads it, and any may send.
type Stream struct {
	conn   net.Conn
	reader *bufio.Reader
	wake   chan struct{}

	mu      sync.Mutex
	queue   []byte
	writing int // bytes
	closed  bool
}

// NewStream takes over a connection, of which read has been read already.
func NewStream(conn net.Conn, read []byte) *Stream {
	limitUnsent(conn)
	return &Stream{conn: conn, reader: bufio.NewReaderSize(&replaying{Conn: conn, read: read}, 2*udp.MaxPacket), wake: make(chan struct{}, 1)}
}

// limitUnsent keeps the kernel from taking seconds of video for a slow viewer. If that fails the stream still works, later.
func limitUnsent(conn net.Conn) {
	switch c := conn.(type) {
	case interface{ NetConn() net.Conn }:
		limitUnsent(c.NetConn())
	case syscall.Conn:
		if raw, err := c.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) {
				_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentBytes)
			})
		}
	}
}

// Path tells this stream from all others, and from any datagram: none arrives at the unspecified address.
func (s *Stream) Path() udp.Path {
	var remote netip.AddrPort
	if tcp, ok := s.conn.RemoteAddr().(*net.TCPAddr); ok {
		remote = netip.AddrPortFrom(tcp.AddrPort().Addr().Unmap(), tcp.AddrPort().Port())
	}
	return udp.Path{Remote: remote, Local: netip.IPv6Unspecified()}
}

// IsStream reports whether a path is that of a Stream.
func IsStream(path udp.Path) bool { return path.Local == netip.IPv6Unspecified() }

// SetReadDeadline bounds Read. The zero time lifts the bound.
func (s *Stream) SetReadDeadline(deadline time.Time) { _ = s.conn.SetReadDeadline(deadline) }

// Read returns the next packet, which is valid until the next call.
func (s *Stream) Read() ([]byte, error) {
	packet, err := s.peek()
	if err == nil {
		_, err = s.reader.Discard(lengthSize + len(packet))
	}
	return packet, err
}

// HasMore reports whether some of the next packet has come already.
func (s *Stream) HasMore() bool { return s.reader.Buffered() > 0 }

// skipToSTUN ignores what comes before the first check, as the UDP port does. A client that has
// connected again may have media queued ahead of it.
func (s *Stream) skipToSTUN() error {
	for {
		packet, err := s.peek()
		if err != nil || stun.IsMessage(packet) {
			return err
		}
		_, _ = s.Read()
	}
}

func (s *Stream) peek() ([]byte, error) {
	framed, err := s.reader.Peek(lengthSize)
	if err != nil {
		return nil, err
	}
	length := int(binary.BigEndian.Uint16(framed))
	if length > udp.MaxPacket {
		return nil, errors.New("a packet is too long")
	}
	framed, err = s.reader.Peek(lengthSize + length)
	if err != nil {
		return nil, err
	}
	return framed[lengthSize:], nil
}

// Send queues a copy of a packet, and reports whether the stream is now clogged. It never blocks, and
// never leaves a packet out: a sender that ignores the clog gets the stream closed.
func (s *Stream) Send(packet []byte) (clogged bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.queue) > maxBytes {
		s.closeLocked()
	}
	if s.closed {
		return true
	}
	if len(s.queue) == 0 {
		s.signal()
	}
	s.queue = append(binary.BigEndian.AppendUint16(s.queue, uint16(len(packet))), packet...)
	return s.clogged()
}

// Clogged reports whether nothing new should be begun. A closed stream is clogged.
func (s *Stream) Clogged() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.clogged()
}

func (s *Stream) clogged() bool { return s.closed || len(s.queue)+s.writing > clogBytes }

func (s *Stream) signal() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// Write writes what is queued until the stream is closed. It calls cleared each time that a clog ends.
func (s *Stream) Write(cleared func()) {
	var batch []byte
	for range s.wake {
		s.mu.Lock()
		batch, s.queue = s.queue, batch[:0]
		s.writing = len(batch)
		s.mu.Unlock()
		_ = s.conn.SetWriteDeadline(time.Now().Add(WriteTimeout))
		if _, err := s.conn.Write(batch); err != nil {
			s.Close()
		}
		s.mu.Lock()
		was := s.clogged()
		s.writing = 0
		is, closed := s.clogged(), s.closed
		s.mu.Unlock()
		if closed {
			return
		}
		if was && !is {
			cleared()
		}
	}
}

// Close ends Read and Write.
func (s *Stream) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closeLocked()
}

func (s *Stream) closeLocked() {
	if !s.closed {
		s.closed, s.queue = true, nil
		_ = s.conn.Close()
		s.signal()
	}
}
