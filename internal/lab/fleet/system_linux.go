package fleet

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// UsageOf reads the usage of a running process.
func UsageOf(pid int) (Usage, error) {
	// This is the id that clock_getcpuclockid(3) gives. Unlike /proc/PID/stat, it counts nanoseconds.
	const schedulerClock = 2
	var cpu unix.Timespec
	if err := unix.ClockGettime(int32(^pid<<3|schedulerClock), &cpu); err != nil {
		return Usage{}, err
	}
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	if err != nil {
		return Usage{}, err
	}
	_, peak, _ := bytes.Cut(status, []byte("VmHWM:"))
	var kilobytes int64
	if _, err := fmt.Sscan(string(peak), &kilobytes); err != nil {
		return Usage{}, err
	}
	return Usage{CPU: time.Duration(cpu.Nano()), PeakRSS: kilobytes << 10}, nil
}

func ownNiceness() int {
	const bias = 20 // the system call returns this minus the niceness
	priority, err := unix.Getpriority(unix.PRIO_PROCESS, 0)
	if err != nil {
		return 0
	}
	return bias - priority
}

// setOwnNiceness sets it for each thread, since Linux keeps it apart for each. New ones inherit it.
func setOwnNiceness(niceness int) error {
	threads, err := os.ReadDir("/proc/self/task")
	if err != nil {
		return err
	}
	for _, thread := range threads {
		if id, err := strconv.Atoi(thread.Name()); err == nil {
			_ = unix.Setpriority(unix.PRIO_PROCESS, id, niceness) // it may have ended
		}
	}
	return unix.Setpriority(unix.PRIO_PROCESS, os.Getpid(), niceness)
}
