package shaper

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// rest sleeps briefly, and no packet ends that. Go's own sleep would last a millisecond, and wake other threads.
func rest(span time.Duration) {
	if span > 0 {
		timeout := unix.NsecToTimespec(int64(span))
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timeout)), 0, 0) //nolint:gosec // the call's own argument
	}
}
