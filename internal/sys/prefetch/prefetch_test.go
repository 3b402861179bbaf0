package prefetch

import (
	"slices"
	"testing"
)

func TestARunCoversEveryLineThatItTouches(t *testing.T) {
	for _, c := range []struct {
		start, size  uintptr
		first, lines uint64
	}{{640, 64, 10, 1}, {640, 65, 10, 2}, {703, 2, 10, 2}, {640, 1 << 20, 10, mostLines}, {0, 64, 0, 0}, {640, 0, 0, 0}} {
		if got := run(c.start, c.size); got>>countBits != c.first || got&mostLines != c.lines {
			t.Errorf("%d bytes at %d: got %d lines from %d", c.size, c.start, got&mostLines, got>>countBits)
		}
	}
}

func TestEveryWayOfAddingAgrees(t *testing.T) {
	var l List
	block := new([300]byte)
	Add(&l, (*int)(nil))
	AddSlice(&l, block[:0])
	AddOpaque(&l, nil)
	AddOpaque(&l, 7)
	Add(&l, block)
	AddSlice(&l, block[:])
	AddOpaque(&l, block)
	if len(l) != 3 || len(slices.Compact(l)) != 1 {
		t.Errorf("got %x", l)
	}
	append(l[:1], run(64, 4096)).Fetch() // memory that is not mapped
	Slice(block[:])
	Slice([]byte(nil))
}
