package preload

import (
	"reflect"
	"unsafe"
)

// List has a byte of each cache line of some memory, and keeps that alive. It is for state that is many pointers deep:
// following those waits at each level, but a list's loads are all waited for together.
type List []*byte

// Read reads the list's memory.
func (l List) Read() { readEach(l) }

// Add appends what p points to, if anything.
func Add[T any](l *List, p *T) { l.add(unsafe.Pointer(p), unsafe.Sizeof(*p)) }

// AddUpTo appends a struct's fields that lie before one.
func AddUpTo[T, F any](l *List, p *T, field *F) {
	l.add(unsafe.Pointer(p), min(unsafe.Sizeof(*p), uintptr(unsafe.Pointer(field))-uintptr(unsafe.Pointer(p))))
}

// AddSlice appends the elements of s.
func AddSlice[T any](l *List, s []T) {
	l.add(unsafe.Pointer(unsafe.SliceData(s)), uintptr(len(s))*unsafe.Sizeof(s[0]))
}

// AddOpaque appends what an interface's value points to, if that is a pointer.
func AddOpaque(l *List, value any) {
	if v := reflect.ValueOf(value); v.Kind() == reflect.Pointer {
		l.add(v.UnsafePointer(), v.Type().Elem().Size())
	}
}

func (l *List) add(start unsafe.Pointer, size uintptr) {
	for at := uintptr(0); start != nil && at < size; at += lineSize - (uintptr(start)+at)%lineSize {
		*l = append(*l, (*byte)(unsafe.Add(start, at)))
	}
}

// readEach is marked as read is, for the same reasons.
//
//go:noinline
//go:norace
func readEach(l List) (sum byte) {
	for _, p := range l {
		sum += *p
	}
	return sum
}
