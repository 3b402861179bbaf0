package preload

import (
	"slices"
	"testing"
	"unsafe"
)

func TestAListHasEachLineOnceAndNothingOutside(t *testing.T) {
	block := make([]byte, 4096)
	block = block[-uintptr(unsafe.Pointer(&block[0]))%lineSize:]
	for _, c := range []struct {
		from, to int
		want     []int
	}{{0, 0, nil}, {0, 64, []int{0}}, {0, 65, []int{0, 64}}, {63, 65, []int{63, 64}}, {10, 192, []int{10, 64, 128}}} {
		var l List
		AddSlice(&l, block[c.from:c.to])
		if !slices.EqualFunc(l, c.want, func(p *byte, at int) bool { return p == &block[at] }) {
			t.Errorf("bytes %d to %d gave %d lines, and not those at %v", c.from, c.to, len(l), c.want)
		}
		l.Read()
	}
	var l List
	Add(&l, (*int)(nil))
	AddOpaque(&l, nil)
	AddOpaque(&l, 7)
	Add(&l, &block[1])
	AddOpaque(&l, &block[2])
	if !slices.Equal(l, List{&block[1], &block[2]}) {
		t.Errorf("got %d lines, not 2", len(l))
	}
}
