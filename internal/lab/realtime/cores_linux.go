package realtime

import (
	"runtime"

	"golang.org/x/sys/unix"
)

func ownCores() (cores unix.CPUSet) {
	if err := unix.SchedGetaffinity(0, &cores); err != nil {
		panic(err)
	}
	return cores
}

// corePins has a function for each core that this process may use, which keeps its caller on that core.
func corePins() (pins []func()) {
	allowed := ownCores()
	for core := 0; len(pins) < allowed.Count(); core++ {
		if !allowed.IsSet(core) {
			continue
		}
		pins = append(pins, func() {
			var one unix.CPUSet
			one.Set(core)
			runtime.LockOSThread()
			if err := unix.SchedSetaffinity(0, &one); err != nil {
				panic(err)
			}
		})
	}
	return pins
}
