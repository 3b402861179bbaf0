// Package window holds one value for each number of a sliding range.
package window

const leastSize = 16

// Window is a ring that grows as needed. The zero value is empty.
type Window[T any] struct {
	slots      []T // its length is a power of two
	first, end int64
}

// First is the lowest number held.
func (w *Window[T]) First() int64 { return w.first }

// End is one more than the highest number held.
func (w *Window[T]) End() int64 { return w.end }

// Len is how many numbers are held.
func (w *Window[T]) Len() int { return int(w.end - w.first) }

// At returns the value for n, or nil outside the range. It is valid until the range changes.
func (w *Window[T]) At(n int64) *T {
	if n < w.first || n >= w.end {
		return nil
	}
	return &w.slots[n&int64(len(w.slots)-1)]
}

// Cover widens the range to hold n, with zero values, and returns At(n). An empty window moves to n.
// The caller bounds how far n may be from the range.
func (w *Window[T]) Cover(n int64) *T {
	if w.Len() == 0 {
		w.first, w.end = n, n
	}
	first, end := min(w.first, n), max(w.end, n+1)
	if int(end-first) > len(w.slots) {
		w.resize(int(end - first))
	}
	w.first, w.end = first, end
	return w.At(n)
}

// Shrink gives back the memory of a ring that has fallen nearly empty.
func (w *Window[T]) Shrink() {
	if len(w.slots) > leastSize*max(w.Len(), leastSize) {
		w.resize(w.Len())
	}
}

func (w *Window[T]) resize(room int) {
	size := leastSize
	for size < room {
		size *= 2
	}
	slots := make([]T, size)
	for i := w.first; i < w.end; i++ {
		slots[i&int64(size-1)] = *w.At(i)
	}
	w.slots = slots
}

// DropBefore forgets the numbers below n.
func (w *Window[T]) DropBefore(n int64) {
	var zero T
	for ; w.first < min(n, w.end); w.first++ {
		*w.At(w.first) = zero
	}
}

// Nearest returns the number closest to near whose low bits are those of low.
func Nearest(near int64, low uint32, bits int) int64 {
	return near + (int64(low)-near)<<(64-bits)>>(64-bits)
}
