package sharedlink

import (
	"math"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

// Two packets that leave together arrive as far apart as the line takes over the second, however little else it carries.
// So pairs show that a line has widened or narrowed, with no probe. They show nothing of a policer, and jitter hides them.

const (
	// A sample has leastPairs, so that its mean is near to normal.
	leastPairs = 16
	// Two samples differ when they are sureErrors standard errors apart.
	sureErrors = 5
)

// Pairs has the sums for a least-squares fit of gaps, in microseconds, to the sizes of the packets after them.
type Pairs struct{ Count, SizeSquares, Products, GapSquares uint64 }

// Note adds a pair.
func (p *Pairs) Note(bytes int, gap time.Duration) {
	size, micros := uint64(bytes), uint64(max(0, gap.Microseconds()))
	p.Add(Pairs{1, size * size, size * micros, micros * micros})
}

// Add adds other pairs.
func (p *Pairs) Add(other Pairs) {
	*p = Pairs{p.Count + other.Count, p.SizeSquares + other.SizeSquares, p.Products + other.Products, p.GapSquares + other.GapSquares}
}

// byteTime is the microseconds that the line takes over a byte.
func (p *Pairs) byteTime() float64 {
	return float64(max(1, p.Products)) / float64(max(1, p.SizeSquares))
}

// rate is that of the line.
func (p *Pairs) rate() units.Rate { return units.Mbps.Times(min(8/p.byteTime(), million)) }

// variance is that of one gap around the fit.
func (p *Pairs) variance() float64 {
	return max(0, float64(p.GapSquares)-p.byteTime()*float64(p.Products)) / float64(max(1, p.Count))
}

// AddViewersPairs adds those of one viewer.
func (u *Usage) AddViewersPairs(pairs Pairs) {
	u.Pairs.Add(pairs)
	if pairs.Count >= leastPairs {
		u.Widest = max(u.Widest, pairs.rate())
	}
}

// width is the most that the line can carry by this Tick's pairs, or units.Unlimited. Jitter makes them too slow, so it is never far below what was delivered.
func (u *Usage) width() units.Rate {
	if u.Pairs.Count < leastPairs {
		return units.Unlimited
	}
	return max(u.Pairs.rate(), u.Delivered.Times(testShare))
}

// width is what pairs have shown of a line.
type width struct {
	steady    Pairs   // since it last changed
	sample    Pairs   // since they last agreed with those
	share     float64 // of the former width that the viewers had; zero once the rate has been cut again
	inherited bool    // the capacity is a link's lower bound, and pairs have yet to be heard
	narrowed  bool    // at its last change, which the rate has yet to follow
}

// limits reports whether the line is not much wider than a rate, so that a queue and no policer holds it to that.
func (w *width) limits(rate units.Rate) bool {
	return w.steady.Count >= leastPairs && w.steady.rate().Times(testShare*testShare) < rate
}

// rate is zero unless pairs have shown one, and the latest agree.
func (w *width) rate() units.Rate {
	if w.steady.Count < leastPairs || w.sample.Count >= leastPairs {
		return 0
	}
	return w.steady.rate()
}

// follow returns the former byteTime of a line that has widened, or else zero.
func (w *width) follow(pairs Pairs) float64 {
	w.sample.Add(pairs)
	before, after := w.steady.byteTime(), w.sample.byteTime()
	weight := 1/float64(w.steady.SizeSquares) + 1/float64(w.sample.SizeSquares)
	switch {
	case w.sample.Count < leastPairs:
	case w.steady.Count < w.sample.Count, min(before, after) > max(before, after)*testShare*testShare:
		w.steady.Add(w.sample)
		w.sample = Pairs{}
	case math.Abs(before-after) > sureErrors*math.Sqrt(max(w.steady.variance(), w.sample.variance())*weight):
		*w = width{narrowed: after > before} // the sample may have some of each
		if after < before {
			return before
		}
	}
	return 0
}

// narrow keeps keyframes from overflowing a line that has narrowed but still holds its load. Others' packets can
// make it only seem narrower, so this takes no rung away: losses show a line that is too narrow for that.
func (c *controller) narrow(now mono.Time) {
	w := &c.width
	if c.state != Shared || !w.narrowed || w.steady.Count < 4*leastPairs {
		return
	}
	w.narrowed = false
	if rate := w.steady.rate().Times(cutShare); rate < c.rate.Times(testShare) && c.load < rate.Times(keepShare) {
		c.capacity = min(c.capacity, w.steady.rate())
		c.cut(now, rate, 0)
	}
}

// widen gives the viewers the same share of a line's new width as they had of the old, if that was their limit.
// It goes by the least width that the pairs so far allow.
func (c *controller) widen(now mono.Time, pairs Pairs) {
	w := &c.width
	if share := w.follow(pairs) * float64(c.capacity.Bytes(time.Second)) / million; share > 0.5 {
		w.share = min(share, 1)
	}
	if w.inherited && w.limits(c.capacity) {
		w.inherited, w.share = false, 1
	}
	if w.share == 0 || w.steady.Count < leastPairs {
		return
	}
	slowest := w.steady.byteTime() + 2*math.Sqrt(w.steady.variance()/float64(w.steady.SizeSquares))
	if capacity := units.RateOf(int(w.share*million/slowest), time.Second); capacity > c.capacity {
		c.capacity, c.knee, c.rate = capacity, capacity.Times(1/cutShare), max(c.rate, capacity)
		c.pace, c.movedAt = c.rate, now.Add(-raiseGap)
	}
}
