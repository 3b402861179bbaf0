package lull

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"trunkline/internal/sys/mono"
)

const (
	// A collection is due when the heap has grown by duePercent of what was live, and by leastGrowth bytes.
	// Most of it is packet bytes, which cost the collector little. At mostPercent, Go collects unasked.
	duePercent  = 30
	leastGrowth = 4 << 20
	mostPercent = 100

	lookEvery = 200 * time.Millisecond
)

var collecting = window{700 * time.Millisecond, 1200 * time.Millisecond}

// Collect collects the process's garbage until ctx ends. Later switches do not put a collection off again.
//
// Left to itself, Go collects just at a change of speaker, since that is when the heap grows. It then
// twice waits for every thread, and one of them may wait tens of milliseconds for a core.
func Collect(ctx context.Context, switchedAt func() mono.Time) {
	defer debug.SetGCPercent(debug.SetGCPercent(mostPercent))
	for sleep(ctx, lookEvery) {
		if due() && sleep(ctx, collecting.delay(mono.Now(), switchedAt())) && due() {
			runtime.GC()
		}
	}
}

func due() bool {
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(heap)
	live, now := heap[0].Value.Uint64(), heap[1].Value.Uint64()
	return now > live+max(live*duePercent/100, leastGrowth)
}

func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
