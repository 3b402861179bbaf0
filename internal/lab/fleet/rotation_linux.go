package fleet

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// rotateEvery is short against the lag that a loop may run up, and long against the cost of moving.
const rotateEvery = 100 * time.Millisecond

// Rotate has busy processes, each on a core of its own, pass their cores round until stop returns. A core
// can be slow for seconds, because something else runs on it or on its twin. One process would fall far
// behind there; all of them in turn hardly notice.
func Rotate(pids []int) (stop func()) {
	cores := make([]unix.CPUSet, len(pids))
	for i, pid := range pids {
		if unix.SchedGetaffinity(pid, &cores[i]) != nil {
			return func() {}
		}
	}
	var running sync.WaitGroup
	stopped := make(chan struct{})
	running.Go(func() {
		for turn := 1; ; turn++ {
			select {
			case <-stopped:
				return
			case <-time.After(rotateEvery):
			}
			// Each makes room for the one before it. The first one's core stands idle meanwhile, and draws
			// other work that the last must then share it with. So they take turns at being last.
			for step := range pids {
				i := (turn + step) % len(pids)
				for _, thread := range threadsOf(pids[i]) {
					_ = unix.SchedSetaffinity(thread, &cores[(i+turn)%len(cores)])
				}
			}
		}
	})
	return func() {
		close(stopped)
		running.Wait()
	}
}
