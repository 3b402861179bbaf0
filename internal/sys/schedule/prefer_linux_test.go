package schedule

import (
	"os"
	"slices"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"
)

// nicenesses are those of this process's threads, each once.
func nicenesses() (all []int) {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		if priority, err := unix.Getpriority(unix.PRIO_PROCESS, id); err == nil && !slices.Contains(all, 20-priority) {
			all = append(all, 20-priority)
		}
	}
	return all
}

func TestPreferRaisesThreadsWhereItMayAndGivesThatBack(t *testing.T) {
	given := nicenesses()[0]
	want := given
	if given <= 0 && given-3 >= -20 && unix.Setpriority(unix.PRIO_PROCESS, os.Getpid(), given-3) == nil {
		want = given - 3
		_ = unix.Setpriority(unix.PRIO_PROCESS, os.Getpid(), given)
	}
	for _, step := range []struct{ steps, want int }{{3, want}, {3, want}, {0, given}} {
		await(t, "every thread's niceness", func() bool { // a thread may start meanwhile
			Prefer(step.steps)
			return slices.Equal(nicenesses(), []int{step.want})
		})
	}
}
