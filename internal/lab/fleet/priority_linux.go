package fleet

import (
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// head is how much lower the caller's niceness goes than the relays'.
	head = 15
	// shortSlice is the least that Linux allows. From 6.12 on, a thread that wakes up with a shorter
	// slice than the running one need not wait for that one's to end.
	shortSlice = 100 * time.Microsecond
)

// usual is how this process was scheduled when it started, or nil where that cannot be read.
var usual, _ = unix.SchedGetAttr(0, 0)

// PreferCaller lets this process run ahead of the others, so that a shaper in it keeps time on a
// busy machine. Processes that are started meanwhile inherit that, except for relays. It does as
// much as the kernel and the process's privileges allow.
func PreferCaller() (undo func()) {
	if usual == nil {
		return func() {}
	}
	preferred := *usual
	preferred.Runtime = uint64(shortSlice)
	scheduleAll(preferred)
	preferred.Nice -= head
	scheduleAll(preferred)
	return func() { scheduleAll(*usual) }
}

// scheduleAll sets each thread, since Linux keeps them apart. New ones inherit from their maker.
func scheduleAll(how unix.SchedAttr) {
	for _, thread := range threadsOf(os.Getpid()) {
		if own, err := unix.SchedGetAttr(thread, 0); err == nil && own.Policy == how.Policy { // the shaper's may be real-time
			_ = unix.SchedSetAttr(thread, &how, 0)
		}
	}
}

func threadsOf(pid int) (ids []int) {
	threads, _ := os.ReadDir("/proc/" + strconv.Itoa(pid) + "/task")
	for _, thread := range threads {
		if id, err := strconv.Atoi(thread.Name()); err == nil {
			ids = append(ids, id)
		}
	}
	return ids
}

// Start starts a process on these cores. Unless they are preferred, it inherits nothing from PreferCaller.
func (c Cores) Start(command *exec.Cmd) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if own, err := unix.SchedGetAttr(0, 0); err == nil && usual != nil && !c.preferred {
		how := *usual
		_ = unix.SchedSetAttr(0, &how, 0)
		defer func() { _ = unix.SchedSetAttr(0, own, 0) }()
	}
	var all, chosen unix.CPUSet
	if err := unix.SchedGetaffinity(0, &all); err == nil && c != (Cores{}) {
		for cpu, rank := 0, 0; rank < min(c.to, all.Count()); cpu++ {
			if !all.IsSet(cpu) {
				continue
			}
			rank++
			if rank > c.from {
				chosen.Set(cpu)
			}
		}
		_ = unix.SchedSetaffinity(0, &chosen)
		defer func() { _ = unix.SchedSetaffinity(0, &all) }()
	}
	return command.Start()
}
