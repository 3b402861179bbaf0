package polledws

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"trunkline/internal/sys/mono"
)

// These system calls never block, and are not announced to the runtime: that would wake its monitor thread.

func stampArrivals(fd int) error {
	return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)
}

func receive(fd int, into []byte) (int, mono.Time, error) {
	var control struct {
		unix.Cmsghdr
		stamp unix.Timespec
	}
	vector := unix.Iovec{Base: unsafe.SliceData(into)}
	vector.SetLen(len(into))
	header := unix.Msghdr{Iov: &vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&control))}
	header.SetControllen(int(unsafe.Sizeof(control)))
	n, _, errno := unix.RawSyscall(unix.SYS_RECVMSG, uintptr(fd), uintptr(unsafe.Pointer(&header)), unix.MSG_DONTWAIT)
	if errno != 0 {
		return 0, 0, errno
	}
	wall := time.Now()
	arrived := mono.Of(wall)
	if control.Type == unix.SCM_TIMESTAMPNS {
		arrived -= mono.Time(max(0, wall.UnixNano()-control.stamp.Nano()))
	}
	return int(n), arrived, nil
}

func send(fd int, data []byte) (int, error) {
	n, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(fd),
		uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}
