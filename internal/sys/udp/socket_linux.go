package udp

import (
	"encoding/binary"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"
)

// controlSize holds a packet's address, segment size and timestamp, with their headers.
const controlSize = 128

// mmsghdr is the kernel's struct of that name.
type mmsghdr struct {
	unix.Msghdr
	length uint32
}

// envelope is the memory that one mmsghdr points to.
type envelope struct {
	iovec   unix.Iovec
	control [controlSize]byte
	name    [unix.SizeofSockaddrInet6]byte
}

// Linux doubles the size that it grants, for its own records.
const (
	bufferFactor                      = 2
	bufferSetting, bufferSettingValue = "net.core.rmem_max", defaultBuffer
)

// setBuffer gets as much of size as the system's limit allows.
func setBuffer(fd, option, size int) { _ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, option, size) }

func (s *Socket) configure(options Options) error {
	s.outlet.fd.Store(int32(s.fd))
	// The forcing options pass the system's limit, but need privilege.
	for _, option := range [][2]int{{unix.SO_RCVBUFFORCE, unix.SO_RCVBUF}, {unix.SO_SNDBUFFORCE, unix.SO_SNDBUF}} {
		if unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, option[0], options.Buffer) != nil {
			setBuffer(s.fd, option[1], options.Buffer)
		}
	}
	if options.GRO {
		_ = unix.SetsockoptInt(s.fd, unix.SOL_UDP, unix.UDP_GRO, 1) // an old kernel delivers singly
	}
	if !options.NoOffload {
		_, err := unix.GetsockoptInt(s.fd, unix.SOL_UDP, unix.UDP_SEGMENT)
		s.offload = err == nil
		if err != nil {
			s.log.Warn("UDP segmentation offload is off, so sending costs more CPU", "cause", err)
		}
	}
	if options.Timestamps {
		if err := unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1); err != nil {
			return err
		}
	}
	if options.Refusals {
		if err := s.keepErrors(); err != nil {
			return err
		}
	}
	switch {
	case s.wildcard && s.ipv6:
		return unix.SetsockoptInt(s.fd, unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO, 1)
	case s.wildcard:
		return unix.SetsockoptInt(s.fd, unix.IPPROTO_IP, unix.IP_PKTINFO, 1)
	}
	return nil
}

func (s *Socket) drops() uint64 {
	var info [unix.SK_MEMINFO_VARS]uint32
	size := uint32(unsafe.Sizeof(info))
	_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(s.fd), unix.SOL_SOCKET, unix.SO_MEMINFO,
		uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	return uint64(info[unix.SK_MEMINFO_DROPS])
}

// putName writes a sockaddr and returns its length.
func (e *envelope) putName(addr netip.AddrPort, ipv6 bool) uint32 {
	clear(e.name[:])
	binary.BigEndian.PutUint16(e.name[2:], addr.Port())
	if ipv6 {
		binary.NativeEndian.PutUint16(e.name[:], unix.AF_INET6)
		*(*[16]byte)(e.name[8:]) = addr.Addr().As16()
		return unix.SizeofSockaddrInet6
	}
	binary.NativeEndian.PutUint16(e.name[:], unix.AF_INET)
	*(*[4]byte)(e.name[4:]) = addr.Addr().As4()
	return unix.SizeofSockaddrInet4
}

func (e *envelope) peer() netip.AddrPort {
	port := binary.BigEndian.Uint16(e.name[2:])
	if binary.NativeEndian.Uint16(e.name[:]) == unix.AF_INET {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte(e.name[4:])), port)
	}
	return netip.AddrPortFrom(netip.AddrFrom16([16]byte(e.name[8:])).Unmap(), port)
}

// putControl starts a control message at offset. It returns its zeroed data and the next offset.
func (e *envelope) putControl(offset int, level, kind int32, size int) ([]byte, int) {
	end := offset + unix.CmsgSpace(size)
	clear(e.control[offset:end])
	header := (*unix.Cmsghdr)(unsafe.Pointer(&e.control[offset]))
	header.Level, header.Type = level, kind
	header.SetLen(unix.CmsgLen(size))
	return e.control[offset+unix.CmsgLen(0) : end], end
}
