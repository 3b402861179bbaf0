package udp

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"trunkline/internal/sys/mono"
)

// The plain path: one system call per packet, no offload, no kernel timestamps and no drop counter.
// The routing table picks the address that a reply comes from.

// smallestBuffer is where the search for a size within the system's limit gives up.
const smallestBuffer = 64 << 10

// The system's limit counts its own records too.
const (
	bufferFactor                      = 1
	bufferSetting, bufferSettingValue = "kern.ipc.maxsockbuf", 2 * defaultBuffer
)

// setBuffer gets about as much of size as the system's limit allows.
func setBuffer(fd, option, size int) {
	for unix.SetsockoptInt(fd, unix.SOL_SOCKET, option, size) != nil && size > smallestBuffer {
		size /= 2
	}
}

func (s *Socket) configure(options Options) error {
	setBuffer(s.fd, unix.SO_RCVBUF, options.Buffer)
	setBuffer(s.fd, unix.SO_SNDBUF, options.Buffer)
	return nil
}

// A Socket sends on its own descriptor: the system charges it for no packet that waits.
type outlet struct{}

func (s *Socket) closeOutlet() error { return nil }

// openWakeUp opens none: the system cannot choose a socket by a packet's contents.
func (s *Socket) openWakeUp() error { return nil }

// QueueDrops is not known on this system.
func QueueDrops() (uint64, error) { return 0, errors.ErrUnsupported }

// refusal finds none: the system does not say which packet was refused.
func (s *Socket) refusal([]byte) (Packet, bool) { return Packet{}, false }

// drops is always zero: the system keeps no count per socket.
func (s *Socket) drops() uint64 { return 0 }

// Reader reads batches from sockets into its own buffers. One goroutine owns it.
type Reader struct {
	buffers [][MaxPacket + 1]byte
	packets []Packet
	more    bool
}

// NewReader returns a Reader that takes up to batch datagrams in one Read.
func NewReader(batch int) *Reader { return &Reader{buffers: make([][MaxPacket + 1]byte, batch)} }

// Read returns what is waiting on s, without blocking. The caller may change the packets, which
// are valid until the next Read.
func (r *Reader) Read(s *Socket) []Packet {
	r.packets, r.more = r.packets[:0], false
	if s.port != nil {
		r.packets = s.port.Receive(r.packets, len(r.buffers))
		r.more = len(r.packets) == len(r.buffers)
		return r.packets
	}
	for i := range r.buffers {
		n, from, err := unix.Recvfrom(s.fd, r.buffers[i][:], unix.MSG_DONTWAIT)
		if err != nil {
			return r.packets
		}
		if n > 0 && n <= MaxPacket {
			r.packets = append(r.packets, Packet{Path: Path{Remote: addrPort(from)}, Data: r.buffers[i][:n:n], At: mono.Now()})
		}
	}
	r.more = true
	return r.packets
}

// ReadGRO is Read, with each packet as a run.
func (r *Reader) ReadGRO(s *Socket) []Segments { return appendSingly(nil, r.Read(s)) }

// More reports whether the last Read filled its batch, so that the socket may hold more.
func (r *Reader) More() bool { return r.more }

type sender struct{}

func (sender) send(s *Socket, buffer []byte, runs []gsoBatch) {
	for _, r := range runs {
		if unix.Sendto(s.fd, buffer[r.start:r.end], unix.MSG_DONTWAIT, s.sockaddr(r.path.Remote)) != nil {
			s.unsent.Add(1)
		}
	}
}

type poller struct {
	queue  int
	ids    map[uint64]int // by descriptor
	events [128]unix.Kevent_t
}

func (p *poller) open() (err error) {
	p.queue, err = unix.Kqueue()
	if err != nil {
		return err
	}
	p.ids = make(map[uint64]int)
	err = p.change(unix.Kevent_t{Filter: unix.EVFILT_USER, Flags: unix.EV_ADD | unix.EV_CLEAR})
	if err != nil {
		return errors.Join(err, p.Close())
	}
	return nil
}

func (p *poller) change(event unix.Kevent_t) error {
	_, err := unix.Kevent(p.queue, []unix.Kevent_t{event}, nil, nil)
	return err
}

func (p *poller) Add(fd, id int) error {
	p.ids[uint64(fd)] = id
	return p.change(unix.Kevent_t{Ident: uint64(fd), Filter: unix.EVFILT_READ, Flags: unix.EV_ADD})
}

func (p *poller) Remove(fd int) {
	delete(p.ids, uint64(fd))
	_ = p.change(unix.Kevent_t{Ident: uint64(fd), Filter: unix.EVFILT_READ, Flags: unix.EV_DELETE})
}

func (p *poller) Wait(timeout time.Duration, ready []int) []int {
	limit := unix.NsecToTimespec(int64(timeout))
	n, _ := unix.Kevent(p.queue, nil, p.events[:], &limit)
	for _, event := range p.events[:max(n, 0)] {
		if event.Filter == unix.EVFILT_READ {
			ready = append(ready, p.ids[event.Ident])
		}
	}
	return ready
}

// park changes nothing: only Linux has a second way to wait.
func (p *poller) park() error { return nil }

func (p *poller) Descriptor() int { return p.queue }

func (p *poller) Wake() {
	_ = p.change(unix.Kevent_t{Filter: unix.EVFILT_USER, Fflags: unix.NOTE_TRIGGER})
}

func (p *poller) Close() error { return unix.Close(p.queue) }
