package schedule

import (
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// preferredBy is the last steps that took effect. processQueue's mutex guards it.
var preferredBy int

// Prefer gives the process so many steps less niceness than its operator has. It does nothing unless that is allowed,
// by RLIMIT_NICE or CAP_SYS_NICE, nor for a process that has been told to be nice.
func Prefer(steps int) {
	q := &processQueue
	q.mu.Lock()
	defer q.mu.Unlock()
	// These calls are not announced to the runtime, which would wake its monitor thread. The kernel counts from 20 downwards.
	priority, _, _ := unix.RawSyscall(unix.SYS_GETPRIORITY, unix.PRIO_PROCESS, uintptr(os.Getpid()), 0)
	given := 20 - int(priority) + preferredBy
	nice := max(given-steps, -20)
	if given > 0 {
		return
	}
	q.list()
	for id := range q.threads { // Linux keeps a niceness for each
		thread, _ := strconv.Atoi(id)
		if _, _, errno := unix.RawSyscall(unix.SYS_SETPRIORITY, unix.PRIO_PROCESS, uintptr(thread), uintptr(nice)); errno == unix.EACCES {
			return
		}
	}
	preferredBy = given - nice
}
