// Package threads gives Go's scheduler as many threads as the process's work needs.
//
// Every further thread is woken to look for work that is not there. On a shared machine it also queues for
// a core, and under a quota it spends what the loops need.
package threads

import (
	"context"
	"math"
	"runtime"
	"time"

	"trunkline/internal/sys/schedule"
)

const (
	measureEvery = 200 * time.Millisecond
	// busyShare is how much of a core each thread may use before another is added.
	busyShare = 0.6
	// keepFor is how long a thread stays after it was last needed. A change stops all goroutines for a moment.
	keepFor = 3 * time.Second
)

// Follow sets GOMAXPROCS until ctx ends, to at most what it is now. It keeps a thread for each loop, and one for all else.
func Follow(ctx context.Context, loops func() int) {
	most := runtime.GOMAXPROCS(0)
	ticker := time.NewTicker(measureEvery)
	defer ticker.Stop()
	since, used, neededAt := time.Now(), schedule.ProcessTime(), time.Now()
	for ctx.Err() == nil {
		<-ticker.C
		now, total := time.Now(), schedule.ProcessTime()
		cores := (total - used).Seconds() / now.Sub(since).Seconds()
		since, used = now, total
		needed := min(most, max(loops()+1, int(math.Ceil(cores/busyShare))))
		if needed >= runtime.GOMAXPROCS(0) || now.Sub(neededAt) > keepFor {
			neededAt = now
			runtime.GOMAXPROCS(needed)
		}
	}
}
