package fleet

import (
	"bytes"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

func cpuOf(pid int) (time.Duration, error) {
	// This is the id that clock_getcpuclockid(3) gives. Unlike /proc/PID/stat, it counts nanoseconds.
	const schedulerClock = 2
	var cpu unix.Timespec
	err := unix.ClockGettime(int32(^pid<<3|schedulerClock), &cpu)
	return time.Duration(cpu.Nano()), err
}

// UsageOf reads the usage of a running process.
func UsageOf(pid int) (Usage, error) {
	cpu, err := cpuOf(pid)
	if err != nil {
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
	return Usage{CPU: cpu, PeakRSS: kilobytes << 10}, nil
}
