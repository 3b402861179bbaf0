package crowd

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// A client has a WebSocket and a UDP socket, and more of both while it looks for a relay.
const clientDescriptors, spareDescriptors = 8, 256

// reserveDescriptors grows the process's table of descriptors to hold those of so many clients. Linux doubles it
// when it is full, and then stops the caller for longer than a request may be late, however idle the machine is.
func reserveDescriptors(clients int) error {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return fmt.Errorf("read the limit on open files: %w", err)
	}
	highest := min(uint64(clients*clientDescriptors+spareDescriptors), limit.Cur/2)
	descriptor, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, int(highest))
	if err != nil {
		return fmt.Errorf("reserve %d descriptors: %w", highest, err)
	}
	return unix.Close(descriptor)
}
