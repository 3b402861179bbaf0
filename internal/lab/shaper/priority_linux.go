package shaper

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// outrankAll gives the calling goroutine a real-time thread until it ends, if the process has the privilege.
// Among hundreds of relays even the least nice thread waits some milliseconds for a core.
func outrankAll() {
	runtime.LockOSThread()
	_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_RR, Priority: 1, Flags: unix.SCHED_FLAG_RESET_ON_FORK}, 0)
}
