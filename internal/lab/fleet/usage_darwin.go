package fleet

import (
	"fmt"
	"os/exec"
	"strconv"
	"time"
)

// UsageOf reads the usage of a running process. Its PeakRSS is only the present size.
func UsageOf(pid int) (Usage, error) {
	output, err := exec.Command("/bin/ps", "-o", "rss=", "-o", "time=", "-p", strconv.Itoa(pid)).Output()
	if err != nil {
		return Usage{}, err
	}
	var kilobytes int64
	var minutes, seconds float64
	if _, err := fmt.Sscanf(string(output), "%d %f:%f", &kilobytes, &minutes, &seconds); err != nil {
		return Usage{}, err
	}
	return Usage{CPU: time.Duration((minutes*60 + seconds) * float64(time.Second)), PeakRSS: kilobytes << 10}, nil
}

func cpuOf(pid int) (time.Duration, error) {
	usage, err := UsageOf(pid)
	return usage.CPU, err
}
