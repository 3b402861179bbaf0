package udp

import (
	"encoding/binary"
	"unsafe"

	"golang.org/x/sys/unix"
)

// With Options.Refusals, an error from the network also fails the next send, wherever that goes.
const mostStaleErrors = 2

// sender holds the kernel's view of a Writer's runs.
type sender struct {
	headers   [writerBatches]mmsghdr
	envelopes [writerBatches]envelope
}

func (b *sender) send(s *Socket, buffer []byte, batches []gsoBatch) {
	bare, first := bareDestinations(), 0
	for i := 0; i < len(batches) && len(bare.routed) > 0; i++ {
		if batches[i].mustLeaveSingly(bare) {
			b.sendGSO(s, buffer, batches[first:i])
			b.sendPlainly(0, s, buffer, batches[i])
			first = i + 1
		}
	}
	b.sendGSO(s, buffer, batches[first:])
}

func (b *sender) sendGSO(s *Socket, buffer []byte, batches []gsoBatch) {
	for i := range batches {
		b.prepare(i, s, buffer, &batches[i])
	}
	for next := 0; next < len(batches); {
		sent, errno := b.sendmmsg(s, next, len(batches))
		if errno == 0 {
			next += sent
			continue
		}
		switch failed := &batches[next]; {
		case errno == unix.EAGAIN: // the socket is full, and no fresh one can be had
			for _, r := range batches[next:] {
				s.unsent.Add(uint64((r.end - r.start + r.segment - 1) / r.segment))
			}
			return
		case failed.end-failed.start == failed.segment || errno == unix.ENOBUFS:
			s.unsent.Add(uint64((failed.end - failed.start + failed.segment - 1) / failed.segment))
		default:
			// No error tells a narrow path or a tunnel from a host that cannot segment, so offload stays on.
			left := b.sendPlainly(next, s, buffer, *failed)
			if left {
				s.noteOffloadFailure(errno, failed.segment)
			}
		}
		next++
	}
}

func (s *Socket) noteOffloadFailure(cause error, segment int) {
	told := s.offloadFailed.Swap(true)
	if !told {
		s.log.Warn("UDP segmentation offload fails on a path, so its packets leave singly, which costs more CPU", "socket", s.addr, "bytes", segment, "cause", cause)
	}
}

// sendPlainly sends a run packet by packet through header i, and reports whether all of it left.
func (b *sender) sendPlainly(i int, s *Socket, buffer []byte, r gsoBatch) bool {
	all := true
	for start := r.start; start < r.end; start += r.segment {
		b.prepare(i, s, buffer, &gsoBatch{path: r.path, start: start, end: min(start+r.segment, r.end), segment: r.segment})
		if _, errno := b.sendmmsg(s, i, i+1); errno != 0 {
			s.unsent.Add(1)
			all = false
		}
	}
	return all
}

// sendmmsg never waits, so the runtime need not hear of it. Telling it would wake its monitor thread.
func (b *sender) sendmmsg(s *Socket, from, to int) (int, unix.Errno) {
	for stale := mostStaleErrors; ; { // a fresh socket has room, unless other loops have filled it meanwhile
		n, _, errno := unix.RawSyscall6(unix.SYS_SENDMMSG, uintptr(s.outlet.fd.Load()),
			uintptr(unsafe.Pointer(&b.headers[from])), uintptr(to-from), unix.MSG_DONTWAIT, 0, 0)
		stale--
		if int(n) != to-from { // an error after the first message is not returned
			s.errored.Store(true)
		}
		if errno != 0 && errno != unix.EAGAIN && s.options.Refusals && stale >= 0 {
			continue
		}
		if errno != unix.EAGAIN {
			return int(n), errno
		}
		if err := s.renewOutlet(); err != nil {
			return 0, errno
		}
	}
}

func (b *sender) prepare(i int, s *Socket, buffer []byte, r *gsoBatch) {
	header, e := &b.headers[i], &b.envelopes[i]
	e.iovec.Base = &buffer[r.start]
	e.iovec.SetLen(r.end - r.start)
	header.Name, header.Iov, header.Control = &e.name[0], &e.iovec, &e.control[0]
	header.Namelen = e.putName(r.path.Remote, s.ipv6)
	header.SetIovlen(1)

	var data []byte
	length := 0
	if r.end-r.start > r.segment {
		data, length = e.putControl(length, unix.SOL_UDP, unix.UDP_SEGMENT, 2)
		binary.NativeEndian.PutUint16(data, uint16(r.segment))
	}
	if r.path.DSCP != 0 {
		level, kind := int32(unix.IPPROTO_IPV6), int32(unix.IPV6_TCLASS)
		if r.path.Remote.Addr().Unmap().Is4() {
			level, kind = unix.IPPROTO_IP, unix.IP_TOS
		}
		data, length = e.putControl(length, level, kind, 4)
		binary.NativeEndian.PutUint32(data, uint32(r.path.DSCP)<<2)
	}
	switch local := r.path.Local; {
	case !s.wildcard || !local.IsValid():
	case s.ipv6:
		data, length = e.putControl(length, unix.IPPROTO_IPV6, unix.IPV6_PKTINFO, unix.SizeofInet6Pktinfo)
		*(*[16]byte)(data) = local.As16()
	case local.Is4():
		data, length = e.putControl(length, unix.IPPROTO_IP, unix.IP_PKTINFO, unix.SizeofInet4Pktinfo)
		*(*[4]byte)(data[4:]) = local.As4()
	}
	header.SetControllen(length)
}
