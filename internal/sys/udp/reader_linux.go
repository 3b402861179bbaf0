package udp

import (
	"encoding/binary"
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"trunkline/internal/sys/mono"
)

// maxGRO is the most that GRO delivers at once.
const maxGRO = 1 << 16

// groStride is no power of two, or the starts of all the buffers would compete for the same few cache lines.
const groStride = maxGRO + 5<<10

// Reader reads batches from sockets into its own buffers. One goroutine owns it.
type Reader struct {
	headers   []mmsghdr
	envelopes []envelope
	buffer    []byte
	packets   []Packet
	batches   []Segments
	filled    int
}

// NewReader returns a Reader that takes up to batch datagrams, or GRO runs, in one system call.
// It reserves 64 KiB for each, of which only the part in use becomes resident.
func NewReader(batch int) *Reader {
	r := &Reader{
		headers:   make([]mmsghdr, batch),
		envelopes: make([]envelope, batch),
		buffer:    make([]byte, batch*groStride),
	}
	for i := range r.headers {
		header, e := &r.headers[i], &r.envelopes[i]
		e.iovec.Base = &r.buffer[i*groStride]
		e.iovec.SetLen(maxGRO)
		header.Name, header.Iov, header.Control = &e.name[0], &e.iovec, &e.control[0]
		header.SetIovlen(1)
		header.reset()
	}
	return r
}

func (h *mmsghdr) reset() {
	h.Namelen = unix.SizeofSockaddrInet6
	h.SetControllen(controlSize)
}

// Read returns what is waiting on s, without blocking. The caller may change the packets, which
// are valid until the next Read.
func (r *Reader) Read(s *Socket) []Packet {
	r.packets, r.filled = r.packets[:0], 0
	if s.port != nil {
		r.packets = s.port.Receive(r.packets, len(r.headers))
		r.filled = len(r.packets)
		return r.packets
	}
	for _, gsoBatch := range r.ReadGRO(s) {
		for len(gsoBatch.Data) > 0 {
			r.packets = append(r.packets, Packet{gsoBatch.Path, gsoBatch.Next(), gsoBatch.At})
		}
	}
	return r.packets
}

// ReadGRO is Read for a caller that can do some of its work once for each run.
func (r *Reader) ReadGRO(s *Socket) []Segments {
	r.batches, r.filled = r.batches[:0], 0
	if s.port != nil {
		return appendSingly(r.batches, r.Read(s))
	}
	n, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(s.fd),
		uintptr(unsafe.Pointer(&r.headers[0])), uintptr(len(r.headers)), unix.MSG_DONTWAIT, 0, 0)
	if errno != 0 {
		if errno != unix.EAGAIN {
			s.errored.Store(true)
		}
		return nil
	}
	r.filled = int(n)
	wall := time.Now()
	now := mono.Of(wall)
	for i := range r.filled {
		header, e := &r.headers[i], &r.envelopes[i]
		data := r.buffer[i*groStride:][:header.length]
		info := parseControl(e.control[:header.Controllen])
		header.reset()
		packet := Packet{Path: Path{Remote: e.peer(), Local: info.local}, Data: data, At: now}
		if info.unixNanos != 0 {
			packet.At -= mono.Time(max(0, wall.UnixNano()-info.unixNanos))
		}
		if info.segment == 0 {
			info.segment = len(data)
		}
		if len(data) > 0 && info.segment <= MaxPacket {
			r.batches = append(r.batches, Segments{packet, info.segment})
		}
	}
	return r.batches
}

// More reports whether the last Read filled its batch, so that the socket may hold more.
func (r *Reader) More() bool { return r.filled == len(r.headers) }

type controlInfo struct {
	local     netip.Addr
	unixNanos int64
	segment   int
}

func parseControl(control []byte) (info controlInfo) {
	for len(control) >= unix.SizeofCmsghdr {
		header := (*unix.Cmsghdr)(unsafe.Pointer(&control[0]))
		data := control[unix.CmsgLen(0):header.Len]
		switch {
		case header.Level == unix.SOL_UDP && header.Type == unix.UDP_GRO:
			info.segment = int(binary.NativeEndian.Uint32(data))
		case header.Level == unix.SOL_SOCKET && header.Type == unix.SCM_TIMESTAMPNS:
			info.unixNanos = (*unix.Timespec)(unsafe.Pointer(&data[0])).Nano()
		case header.Level == unix.IPPROTO_IP && header.Type == unix.IP_PKTINFO:
			info.local = netip.AddrFrom4([4]byte(data[4:]))
		case header.Level == unix.IPPROTO_IPV6 && header.Type == unix.IPV6_PKTINFO:
			info.local = netip.AddrFrom16([16]byte(data)).Unmap()
		}
		control = control[min(unix.CmsgSpace(len(data)), len(control)):]
	}
	return info
}
