package window

import (
	"math/rand/v2"
	"testing"
)

func TestMatchesAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var w Window[int]
	want := map[int64]int{}
	for step := 1; step < 20000; step++ {
		n := w.First() + random.Int64N(int64(w.Len())+40) - 10
		if random.IntN(4) == 0 {
			w.DropBefore(n)
			for old := range want {
				if old < n {
					delete(want, old)
				}
			}
		} else {
			*w.Cover(n), want[n] = step, step
		}
		for n := w.First(); n < w.End(); n++ {
			if *w.At(n) != want[n] {
				t.Fatalf("step %d: At(%d) = %d, want %d", step, n, *w.At(n), want[n])
			}
		}
	}
}

func TestNearestCrossesTheWrap(t *testing.T) {
	for _, n := range []int64{0, 65535, 65536, 1 << 40} {
		for _, offset := range []int64{-32768, -1, 0, 1, 32767} {
			if got := Nearest(n, uint32(uint16(n+offset)), 16); got != n+offset {
				t.Errorf("Nearest(%d, %+d) = %d", n, offset, got)
			}
		}
	}
}

func TestShrinkKeepsTheValues(t *testing.T) {
	var w Window[int64]
	for n := range int64(5000) {
		*w.Cover(n) = n
	}
	w.DropBefore(4997)
	if w.Shrink(); len(w.slots) != leastSize || w.Len() != 3 || *w.At(4997) != 4997 || *w.At(4999) != 4999 {
		t.Errorf("got %+v", w)
	}
}
