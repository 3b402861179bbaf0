// Package prefetch asks the processor for memory ahead of its use. A loop that serves thousands of
// connections in turn finds each one's state cold, and would wait for it a cache line at a time.
// Asked for together, the lines come in about the time of a few.
package prefetch

import (
	"reflect"
	"unsafe"
)

const (
	lineShift = 6
	// A run is the number of its first cache line, above countBits for how many it has.
	countBits = 8
	mostLines = 1<<countBits - 1
)

// List is some memory, as runs of cache lines. It keeps nothing alive, and an entry that has gone
// stale only wastes a little time: a prefetch is a hint, and cannot fault.
type List []uint64

// Fetch starts to load the list's memory, and does not wait for it.
func (l List) Fetch() { fetch(l) }

// Add appends what p points to, if anything.
func Add[T any](l *List, p *T) { l.add(uintptr(unsafe.Pointer(p)), unsafe.Sizeof(*p)) }

// AddSlice appends the elements of s.
func AddSlice[T any](l *List, s []T) {
	l.add(uintptr(unsafe.Pointer(unsafe.SliceData(s))), uintptr(len(s))*unsafe.Sizeof(s[0]))
}

// AddOpaque appends what an interface's value points to, if that is a pointer.
func AddOpaque(l *List, value any) {
	if v := reflect.ValueOf(value); v.Kind() == reflect.Pointer {
		l.add(v.Pointer(), v.Type().Elem().Size())
	}
}

// AddClosure appends the start of what a function value has captured, such as a method's receiver.
func AddClosure[T any](l *List, f func(T)) {
	l.add(*(*uintptr)(unsafe.Pointer(&f)), 2*unsafe.Sizeof(f))
}

// Now starts to load what p points to.
func Now[T any](p *T) { fetchRun(run(uintptr(unsafe.Pointer(p)), unsafe.Sizeof(*p))) }

// Slice starts to load the elements of s.
func Slice[T any](s []T) {
	fetchRun(run(uintptr(unsafe.Pointer(unsafe.SliceData(s))), uintptr(len(s))*unsafe.Sizeof(s[0])))
}

func fetchRun(r uint64) {
	if r != 0 {
		fetch([]uint64{r})
	}
}

func (l *List) add(start, size uintptr) {
	if r := run(start, size); r != 0 {
		*l = append(*l, r)
	}
}

// run is zero for no memory. Of more than mostLines it has the first.
func run(start, size uintptr) uint64 {
	if start == 0 || size == 0 {
		return 0
	}
	first, last := uint64(start)>>lineShift, uint64(start+size-1)>>lineShift
	return first<<countBits | min(last-first+1, mostLines)
}

// Ring starts to load count elements from an index on, as far as the end of a ring whose length is a power of two.
func Ring[T any](ring []T, index, count int) {
	index &= max(len(ring)-1, 0)
	Slice(ring[index:min(index+count, len(ring))])
}
