package polledws

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// ReserveDescriptors grows the process's table of descriptors to hold so many, within its limit. Linux doubles
// the table when it is full, and then stops the caller for many milliseconds, however idle the machine is.
func ReserveDescriptors(count int) error {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return fmt.Errorf("read the limit on open files: %w", err)
	}
	highest := min(uint64(count), limit.Cur/2)
	descriptor, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, int(highest))
	if err != nil {
		return fmt.Errorf("reserve %d descriptors: %w", highest, err)
	}
	return unix.Close(descriptor)
}
