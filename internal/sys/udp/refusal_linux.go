package udp

import (
	"encoding/binary"
	"unsafe"

	"golang.org/x/sys/unix"

	"trunkline/internal/sys/mono"
)

func (s *Socket) keepErrors() error {
	if s.ipv6 {
		if err := unix.SetsockoptInt(s.fd, unix.IPPROTO_IPV6, unix.IPV6_RECVERR, 1); err != nil {
			return err
		}
	}
	return unix.SetsockoptInt(s.fd, unix.IPPROTO_IP, unix.IP_RECVERR, 1)
}

func (s *Socket) refusal(buffer []byte) (Packet, bool) {
	// The kernel gives an error to any of the sockets that share the address.
	packet, ok := readRefusal(s.fd, buffer)
	if !ok && s.wakeUp != nil {
		packet, ok = readRefusal(s.wakeUp.fd, buffer)
	}
	if outlet := int(s.outlet.fd.Load()); !ok && outlet != s.fd {
		packet, ok = readRefusal(outlet, buffer)
	}
	return packet, ok
}

func readRefusal(fd int, buffer []byte) (Packet, bool) {
	for {
		var e envelope
		var control [2 * controlSize]byte
		e.iovec.Base = &buffer[0]
		e.iovec.SetLen(len(buffer))
		header := unix.Msghdr{Name: &e.name[0], Namelen: unix.SizeofSockaddrInet6, Iov: &e.iovec, Control: &control[0]}
		header.SetIovlen(1)
		header.SetControllen(len(control))
		n, _, errno := unix.RawSyscall(unix.SYS_RECVMSG, uintptr(fd), uintptr(unsafe.Pointer(&header)), unix.MSG_ERRQUEUE|unix.MSG_DONTWAIT)
		if errno != 0 {
			return Packet{}, false
		}
		if isRefusal(append([]byte(nil), control[:header.Controllen]...)) {
			return Packet{Path: Path{Remote: e.peer()}, Data: buffer[:n], At: mono.Now()}, true
		}
	}
}

func isRefusal(control []byte) bool {
	messages, _ := unix.ParseSocketControlMessage(control) // the kernel wrote it
	for _, m := range messages {
		if m.Header.Level == unix.IPPROTO_IP && m.Header.Type == unix.IP_RECVERR || m.Header.Level == unix.IPPROTO_IPV6 && m.Header.Type == unix.IPV6_RECVERR {
			return len(m.Data) >= 4 && unix.Errno(binary.NativeEndian.Uint32(m.Data)) == unix.ECONNREFUSED
		}
	}
	return false
}
