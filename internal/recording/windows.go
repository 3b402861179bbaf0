package recording

import (
	"iter"
	"math"
	"slices"
	"time"
)

// endless is after every window.
const endless = math.MaxInt32

// Windows is a set, as ranges in order that do not touch. A range has its first window, and the one after its last.
// A set is never changed.
type Windows [][2]int

// Window is the set of one.
func Window(window int) Windows { return Windows{{window, window + 1}} }

// Before has the windows that begin before a time, which may be Forever.
func Before(at time.Duration) Windows {
	if at <= 0 {
		return nil
	}
	return Windows{{0, WindowOf(min(at, StartOf(endless))-1) + 1}}
}

// Millis is a set of milliseconds, and not of windows.
func Millis(from, to time.Duration) Windows {
	if from.Milliseconds() >= to.Milliseconds() {
		return nil
	}
	return Windows{{int(from.Milliseconds()), int(to.Milliseconds())}}
}

// Between has the windows that a span touches.
func Between(from, to time.Duration) Windows {
	return Before(to).Without(Before(StartOf(WindowOf(from))))
}

// Has reports whether a window is in the set.
func (w Windows) Has(window int) bool {
	return slices.ContainsFunc(w, func(r [2]int) bool { return r[0] <= window && window < r[1] })
}

// All gives each of them, in order.
func (w Windows) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for _, r := range w {
			for window := r[0]; window < r[1]; window++ {
				if !yield(window) {
					return
				}
			}
		}
	}
}

// Count is how many it has.
func (w Windows) Count() (count int) {
	for _, r := range w {
		count += r[1] - r[0]
	}
	return count
}

// End is when its last window ends.
func (w Windows) End() time.Duration {
	if len(w) == 0 {
		return 0
	}
	return StartOf(w[len(w)-1][1])
}

// With is the union.
func (w Windows) With(other Windows) (union Windows) {
	all := slices.Concat(w, other)
	slices.SortFunc(all, func(a, b [2]int) int { return a[0] - b[0] })
	for _, r := range all {
		if last := len(union) - 1; last >= 0 && r[0] <= union[last][1] {
			union[last][1] = max(union[last][1], r[1])
		} else {
			union = append(union, r)
		}
	}
	return union
}

// Without is the difference.
func (w Windows) Without(other Windows) (rest Windows) {
	for _, r := range w {
		for _, hole := range other {
			if hole[0] >= r[1] || hole[1] <= r[0] {
				continue
			}
			if r[0] < hole[0] {
				rest = append(rest, [2]int{r[0], hole[0]})
			}
			r[0] = hole[1]
		}
		if r[0] < r[1] {
			rest = append(rest, r)
		}
	}
	return rest
}

// Within is the intersection.
func (w Windows) Within(other Windows) Windows { return w.Without(w.Without(other)) }

// Windows gives those that have a piece.
func (m Manifest) Windows() (windows Windows) {
	for _, s := range m {
		if last := len(windows) - 1; last >= 0 && windows[last][1] == s.Window {
			windows[last][1]++
		} else {
			windows = append(windows, Window(s.Window)...)
		}
	}
	return windows
}
