// Package threads gives Go's scheduler as many threads as the process's work needs.
//
// Every further thread is woken to look for work that is not there. On a shared machine it also queues for
// a core, and under a quota it spends what the loops need.
package threads

import (
	"context"
	"math"
	"runtime"
	"runtime/debug"
	"time"

	"trunkline/internal/sys/hugepages"
	"trunkline/internal/sys/schedule"
)

const (
	measureEvery = 200 * time.Millisecond
	// busyShare is how much of a core each thread may use before another is added.
	busyShare = 0.6
	// keepFor is how long a thread stays after it was last needed. A change stops all goroutines for a moment.
	keepFor = 3 * time.Second
	// A collection can take all of a small quota's period, so under a quota the heap grows rareCollections times as far between two.
	// On a busy machine it grows busyCollections times as far, so that a lull comes before the goal.
	rareCollections, busyCollections = 3, 2
	// So many goroutines are a rush of handshakes, for whose turns on few threads the loops would wait.
	rushGoroutines = 200
)

// Follow sets GOMAXPROCS until ctx ends, to at most what it is now. It keeps a thread for each loop, and one for all else.
// quotas brings its CPU quota in cores, or zero for none. It then has no more threads than that keeps busy.
// contended is asked only under a quota, and reports that this is really the share of a busy machine. A rush may take more of that.
func Follow(ctx context.Context, loops func() int, quotas <-chan float64, contended func() bool) {
	most, gcPercent := runtime.GOMAXPROCS(0), debug.SetGCPercent(100)
	debug.SetGCPercent(gcPercent)
	ticker := time.NewTicker(measureEvery)
	defer ticker.Stop()
	since, used, neededAt := time.Now(), schedule.ProcessTime(), time.Now()
	queued := schedule.QueuedTime()
	var limit float64
	var lull lulls
	capped := func() bool {
		return limit > 0 && limit < float64(most) && (runtime.NumGoroutine() < rushGoroutines || !contended())
	}
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case next := <-quotas:
			// A busy machine stops nobody for an overdraft, and there small pages would cost more than huge ones take to clear.
			rationed := next > 0 && !contended()
			hugepages.Allow(!rationed)
			switch {
			case rationed:
				debug.SetGCPercent(gcPercent * rareCollections)
			case next > 0:
				debug.SetGCPercent(gcPercent * busyCollections)
			default:
				debug.SetGCPercent(gcPercent)
			}
			limit = next
			if capped() {
				runtime.GOMAXPROCS(min(most, threadsFor(limit)))
			}
		case <-ticker.C:
			now, total, waited := time.Now(), schedule.ProcessTime(), schedule.QueuedTime()
			span := now.Sub(since).Seconds()
			cores, awaited := (total-used).Seconds()/span, (waited-queued).Seconds()/span
			since, used, queued = now, total, waited
			needed := min(most, max(loops()+1, threadsFor(cores)))
			if capped() {
				runtime.GOMAXPROCS(min(most, threadsFor(limit)))
			} else if needed >= runtime.GOMAXPROCS(0) || now.Sub(neededAt) > keepFor {
				neededAt = now
				runtime.GOMAXPROCS(needed)
			}
			if (limit == 0 && loops() >= manyLoops || limit > 0 && contended()) && lull.due(readHeap(), cores+awaited) {
				runtime.GC()
			}
		}
	}
}

func threadsFor(cores float64) int { return int(math.Ceil(cores / busyShare)) }
