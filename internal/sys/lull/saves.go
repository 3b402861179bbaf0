package lull

import (
	"fmt"
	"io/fs"
	"sync"
	"time"

	"trunkline/internal/sys/mono"
)

// measureEvery is the least time over which a process's wait for cores is measured.
const measureEvery = time.Second

var saving = window{400 * time.Millisecond, 700 * time.Millisecond}

// Saves times the saving of views, of which a change of speaker brings one from every viewer. They wait
// only in a process that has lately spent longer queueing for cores than running on them. Unlike the
// lateness of a wake, that leaves out the time that a hypervisor takes from a core with no queue.
type Saves struct {
	Threads fs.FS // /proc/self/task. Without it nothing waits.

	mu          sync.Mutex
	measuredAt  mono.Time
	ran, queued int64
	short       bool // of cores
}

// Delay is how long a save that is due now waits. Any goroutine may call it.
func (s *Saves) Delay(now, switchedAt mono.Time) time.Duration {
	if delay := saving.delay(now, switchedAt); delay > 0 && s.shortOfCores(now) {
		return delay
	}
	return 0
}

func (s *Saves) shortOfCores(now mono.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if now.Sub(s.measuredAt) >= measureEvery {
		ran, queued := schedulerTimes(s.Threads)
		s.short = ran > s.ran && queued-s.queued > ran-s.ran
		s.measuredAt, s.ran, s.queued = now, ran, queued
	}
	return s.short
}

// schedulerTimes sums how long the threads have run, and how long they have been ready to.
func schedulerTimes(threads fs.FS) (ran, queued int64) {
	entries, _ := fs.ReadDir(threads, ".")
	for _, thread := range entries {
		var r, q int64
		text, _ := fs.ReadFile(threads, thread.Name()+"/schedstat")
		if _, err := fmt.Sscan(string(text), &r, &q); err == nil {
			ran, queued = ran+r, queued+q
		}
	}
	return ran, queued
}
