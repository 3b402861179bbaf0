package shedding

import (
	"time"

	"trunkline/internal/sys/mono"
)

// reading is the process's CPU time at an instant.
type reading struct {
	at   mono.Time
	used time.Duration
}

func (r reading) coresSince(earlier reading) float64 {
	return (r.used - earlier.used).Seconds() / r.at.Sub(earlier.at).Seconds()
}

// history is the readings of the last period, one for each slice of it.
type history struct {
	used [slices + 1]time.Duration
	last int64 // the slice of the latest reading
}

const slices = 50

// note dates the CPU since the last reading to then. A loop works first, and then sleeps or is stopped.
func (h *history) note(r reading) {
	slice := int64(r.at) / int64(period/slices)
	for h.last = max(h.last, slice-slices-1); h.last < slice; {
		h.last++
		h.used[h.last%(slices+1)] = r.used
	}
}

// cores is the use over the period that ends with the latest reading. At the end of a quota's stop, that is the quota.
func (h *history) cores(r reading) float64 {
	return (r.used - h.used[(h.last+1)%(slices+1)]).Seconds() / period.Seconds()
}
