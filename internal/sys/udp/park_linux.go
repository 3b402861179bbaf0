package udp

import (
	"errors"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// parking waits for a poller's epoll set inside Go's scheduler. A timer descriptor in the set keeps
// deadlines exact, where Go's own timers would round them up to a millisecond.
//
// Its system calls never block and are not announced to the runtime: an announced one would wake the
// runtime's monitor thread, which is the cost that parking exists to avoid.
type parking struct {
	timer  int
	file   *os.File // a second descriptor of the epoll set
	raw    syscall.RawConn
	events int
	look   func(uintptr) bool
}

func (p *poller) park() error {
	timer, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	if err != nil {
		return err
	}
	k := &parking{timer: timer}
	p.parking = k
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: wakeID}
	if err := errors.Join(unix.EpollCtl(p.epoll, unix.EPOLL_CTL_ADD, timer, &event), unix.SetNonblock(p.epoll, true)); err != nil {
		return err
	}
	fd, err := unix.FcntlInt(uintptr(p.epoll), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return err
	}
	k.file = os.NewFile(uintptr(fd), "epoll")
	k.look = func(uintptr) bool {
		k.events = p.look()
		return k.events > 0
	}
	k.raw, err = k.file.SyscallConn()
	if err != nil {
		return err
	}
	return k.file.SetReadDeadline(time.Time{}) // fails if Go's poller has not taken the descriptor
}

// fill returns how many of the poller's events it has filled in.
func (k *parking) fill(timeout unix.Timespec) int {
	once := unix.ItimerSpec{Value: timeout}
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(k.timer), 0, uintptr(unsafe.Pointer(&once)), 0, 0, 0)
	k.events = 0
	_ = k.raw.Read(k.look)
	return k.events
}

func (k *parking) close() error {
	if k == nil {
		return nil
	}
	err := unix.Close(k.timer)
	if k.file != nil {
		err = errors.Join(err, k.file.Close())
	}
	return err
}
