package threads

import "runtime/metrics"

// Most of a large relay's garbage is the views and acknowledgements of a change of speaker. So Go would start most collections
// within one, and take a quarter of the threads just when every loop needs its own. The relay collects in a lull before that.

const (
	// manyLoops is from when that matters, unless the machine is contended.
	manyLoops = 4
	// earlyShare is how far the heap has then grown towards its goal. Go starts between 0.7 and 0.95.
	earlyShare = 0.6
)

// heap is in bytes, but for the count of collections.
type heap struct{ cycles, allocated, live, goal uint64 }

func readHeap() heap {
	samples := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}}
	metrics.Read(samples)
	return heap{samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64(), samples[3].Value.Uint64()}
}

// lulls finds the moments to collect.
type lulls struct {
	collected heap    // as first seen after the last collection
	cores     float64 // a recent mean
}

// due takes the cores that were used or waited for since the last call.
func (l *lulls) due(now heap, cores float64) bool {
	const weight = 0.1
	l.cores += weight * (cores - l.cores)
	if now.cycles != l.collected.cycles {
		l.collected = now
	}
	return cores < l.cores && float64(now.allocated-l.collected.allocated) > earlyShare*float64(now.goal-now.live)
}
