package coreticks

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// Read adds up the cores that this process may use.
func Read() (busy, stolen int64) {
	text, err := os.ReadFile("/proc/stat")
	if err != nil {
		panic(err)
	}
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		panic(err)
	}
	for line := range strings.Lines(string(text)) {
		var core int
		var user, nice, system, idle, disk, irq, softIRQ, steal int64
		_, err := fmt.Sscanf(line, "cpu%d %d %d %d %d %d %d %d %d", &core, &user, &nice, &system, &idle, &disk, &irq, &softIRQ, &steal)
		if err == nil && !strings.HasPrefix(line, "cpu ") && allowed.IsSet(core) {
			busy, stolen = busy+user+nice+system+irq+softIRQ, stolen+steal
		}
	}
	return busy, stolen
}
