package crowd

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"trunkline/internal/sys/hugepages"
)

const (
	// gcPercent trades memory for fewer collections, which steal time from the loops.
	gcPercent = 300
	// attendeeHeap is about what an attendee adds to the heap, garbage included.
	attendeeHeap = 256 << 10
	// leastLive is the smallest heap that the runtime scales its goal from.
	leastLive   = 4 << 20
	reviewEvery = 250 * time.Millisecond
)

// ReserveHeap takes so much memory from the system now, on huge pages, and keeps it. On a virtual machine
// the first touch of a huge page can stall a loop for longer than its requests may be late.
func ReserveHeap(bytes int) {
	hugepages.Prefer(bytes)
	block := make([]byte, bytes)
	for at := 0; at < bytes; at += os.Getpagesize() {
		block[at] = 1
	}
	runtime.GC()
	// The runtime gives back what lies beyond its goal, so the goal is held at the reserve.
	go func() {
		live, percent := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}, gcPercent
		for ; ; time.Sleep(reviewEvery) {
			metrics.Read(live)
			if wanted := percentToReach(bytes, int(live[0].Value.Uint64())); wanted != percent {
				percent = wanted
				debug.SetGCPercent(percent)
			}
		}
	}()
}

// percentToReach is the collector's setting that lets a live heap grow to a goal at least.
func percentToReach(goal, live int) int { return max(gcPercent, 100*goal/max(live, leastLive)-100) }
