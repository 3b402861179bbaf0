package fleet

import "golang.org/x/sys/unix"

// awaitStop returns when a child has stopped or ended. On a busy machine its other threads run on until the signalled one has a core.
func awaitStop(pid int) {
	_ = unix.Waitid(unix.P_PID, pid, new(unix.Siginfo), unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil) // it fails if that has been reaped
}
