// Package preload reads memory ahead of its use. A loop that serves hundreds of connections in turn finds each one's state
// cold, and would wait for it a cache line at a time. Loads that nothing depends on are waited for together.
package preload

import (
	"reflect"
	"unsafe"
)

const lineSize = 64

// Of reads what p points to, if anything.
func Of[T any](p *T) { read(unsafe.Pointer(p), unsafe.Sizeof(*p)) }

// Slice reads the elements of s.
func Slice[T any](s []T) {
	read(unsafe.Pointer(unsafe.SliceData(s)), uintptr(len(s))*unsafe.Sizeof(s[0]))
}

// Opaque reads what an interface's value points to, if that is a pointer.
func Opaque(value any) {
	if v := reflect.ValueOf(value); v.Kind() == reflect.Pointer {
		read(v.UnsafePointer(), v.Type().Elem().Size())
	}
}

// read has a result, and is not inlined, so that the compiler keeps its loads. Nothing uses their values, so they cannot race.
//
//go:noinline
//go:norace
//nolint:unparam // see above
func read(start unsafe.Pointer, size uintptr) (sum byte) {
	if start == nil || size == 0 {
		return 0
	}
	for at := uintptr(0); at < size; at += lineSize {
		sum += *(*byte)(unsafe.Add(start, at))
	}
	return sum + *(*byte)(unsafe.Add(start, size-1))
}
