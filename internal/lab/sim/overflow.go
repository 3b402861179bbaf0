package sim

import (
	"math"
	"time"

	"trunkline/internal/sys/mono"
)

// An overflow lasts from shortestOverflow to longestOverflow, and is as likely in each order of magnitude.
const shortestOverflow, longestOverflow = time.Millisecond, 4 * time.Second

// overflow is the next or present spell in which a client's socket is full, under Options.OverflowEvery.
// What it drops never reaches the last mile, so the audit does not see it, as in a lab that is overloaded.
type overflow struct {
	from, to mono.Time
	share    float64 // of the datagrams that it drops
}

func (o *overflow) drops(w *world) bool {
	if w.OverflowEvery == 0 {
		return false
	}
	if w.now >= o.to {
		from := w.now.Add(w.within(2 * w.OverflowEvery))
		if o.to == 0 && w.random.IntN(2) == 0 { // a lab is busiest as its clients join
			from = w.now.Add(w.within(w.OverflowEvery / 4))
		}
		*o = overflow{from, from.Add(w.anyLength(shortestOverflow, longestOverflow)), min(1, 2*w.random.Float64())}
	}
	return w.now >= o.from && w.random.Float64() < o.share
}

// anyLength is as likely in each order of magnitude.
func (w *world) anyLength(shortest, longest time.Duration) time.Duration {
	return time.Duration(float64(shortest) * math.Pow(float64(longest/shortest), w.random.Float64()))
}
