package shaper

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/hosts"
	"trunkline/internal/sys/mono"
)

const (
	// mostBacklog is over a second of what any host sends another. Packets beyond it are dropped.
	mostBacklog = 64 << 20
	readBuffer  = 256 << 10
	// writeGap gathers packets into fewer segments. A tunnel drops segments by their count, not their size.
	writeGap = 400 * time.Microsecond
)

// peer is the shaper of another host. Packets go to it over TCP, many to a segment: that costs a
// slow network least, and any loss shows as lag. The loops read and write the socket themselves,
// since on a virtual machine each hand-over between threads can cost a millisecond.
type peer struct {
	host    int
	socket  int // never blocks
	lose    func(host int, err error)
	dropped atomic.Uint64

	// Only the loop that watches the socket uses these.
	unread  []byte    // the start of a parcel
	emptyAt mono.Time // nothing that is still to be read had come by then

	mutex   sync.Mutex // guards what follows
	backlog bytes.Buffer
	fresh   int // bytes at its end that have not yet been offered to the socket
	writeAt mono.Time
}

// detach takes a connection's socket away from Go's poller.
func detach(conn net.Conn) (socket int, err error) {
	system, ok := conn.(syscall.Conn)
	if !ok {
		return 0, errors.ErrUnsupported
	}
	raw, err := system.SyscallConn()
	if err != nil {
		return 0, err
	}
	controlErr := raw.Control(func(fd uintptr) { socket, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	return socket, errors.Join(controlErr, err, conn.Close())
}

// connect finds the hosts that have this one's regions, or regions that a trunk joins to them.
func (s *Shaper) connect(ctx context.Context, group *hosts.Group) error {
	near := make([]bool, len(s.scenario.Regions))
	for index, relay := range s.relays {
		for region := range near {
			if s.placement.Here(index) && (region == relay.Region || s.scenario.TrunkBetween(region, relay.Region) >= 0) {
				near[region] = true
			}
		}
	}
	s.peers = make([]*peer, group.Count())
	for index, relay := range s.relays {
		host := s.placement.Of(index)
		if !near[relay.Region] || host == group.Self || s.peers[host] != nil {
			continue
		}
		conn, err := group.Connect(ctx, host, hosts.ForPackets)
		if err != nil {
			return err
		}
		p := &peer{host: host, lose: group.Lose, unread: make([]byte, 0, readBuffer)}
		p.socket, err = detach(conn)
		if err != nil {
			return err
		}
		s.peers[host] = p
		hastenResends(p.socket)
		watcher := s.loops[host%len(s.loops)]
		watcher.watched = append(watcher.watched, p)
		if err := watcher.waiter.AddDescriptor(p.socket, len(s.relays)+host); err != nil {
			return err
		}
	}
	return nil
}

// owner returns the host that shapes the path from one relay to another. A way of a trunk has
// one owner, since all its pairs of relays share a queue.
func (s *Shaper) owner(from, trunk int) int {
	if trunk >= 0 {
		region := s.relays[from].Region
		for from > 0 && s.relays[from-1].Region == region {
			from--
		}
		from += trunk % s.scenario.Regions[region].Relays
	}
	return s.placement.Of(from)
}

func (p *peer) queue(parcel parcel) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.backlog.Len() > mostBacklog {
		p.dropped.Add(1)
		return
	}
	size, _ := p.backlog.Write(parcel.append(p.backlog.AvailableBuffer()))
	p.fresh += size
}

// flush writes as much as the socket takes, unless it has just done so. It returns when to call it again.
func (p *peer) flush(now mono.Time) mono.Time {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.backlog.Len() > 0 && now >= p.writeAt {
		markWritten(p.backlog.Bytes()[p.backlog.Len()-p.fresh:], audit.Now())
		p.fresh = 0
		written, err := unix.Write(p.socket, p.backlog.Bytes())
		if err != nil && !mayRetry(err) {
			p.lose(p.host, err)
			p.backlog.Reset()
		}
		p.backlog.Next(max(0, written))
		p.writeAt = now.Add(writeGap)
	}
	if p.backlog.Len() == 0 {
		return mono.Never
	}
	return p.writeAt
}

func mayRetry(err error) bool { return errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EINTR) }

// read passes on each whole parcel that has come. Its packet is valid during that call.
func (p *peer) read(relays int, take func(parcel)) error {
	before := audit.Now()
	count, err := unix.Read(p.socket, p.unread[len(p.unread):cap(p.unread)])
	switch {
	case mayRetry(err):
		return nil
	case err != nil:
		return err
	case count == 0:
		return io.EOF
	}
	if len(p.unread)+count < cap(p.unread) {
		defer func() { p.emptyAt = before }()
	}
	for stream := p.unread[:len(p.unread)+count]; ; {
		parcel, size, err := parseParcel(stream, relays)
		if size == 0 {
			p.unread = append(p.unread[:0], stream...)
			return err
		}
		take(parcel)
		stream = stream[size:]
	}
}
