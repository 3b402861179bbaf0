package fanout

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestTheChosenGSOBatchesCostNoMoreThanAnyOthers(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	var r planner
	for range 500 {
		r.reset()
		sizes, worth := make([]int, 1+random.IntN(10)), random.IntN(3000)
		for i := range sizes {
			sizes[i] = 600 + 20*random.IntN(30)
			r.add(sizes[i], 1)
		}
		slices.Sort(sizes)
		least := math.MaxInt
		for starts := range 1 << len(sizes) {
			cost, size := 0, 0
			for i, next := range slices.Backward(sizes) {
				if size == 0 || starts>>i&1 == 1 {
					cost, size = cost+worth, next
				}
				cost += size
			}
			least = min(least, cost)
		}
		chosen, cost, left := r.choose(worth, 0, 0), 0, sizes
		for _, gso := range chosen {
			taken := left[len(left)-gso.packets:]
			if taken[0] != gso.least || taken[len(taken)-1] != gso.size {
				t.Fatalf("%v are put into %+v", sizes, chosen)
			}
			cost, left = cost+worth+gso.size*gso.packets, left[:len(left)-gso.packets]
		}
		if cost != least || len(left) > 0 {
			t.Fatalf("with a send worth %d, %v are put into %+v, which cost %d and not %d", worth, sizes, chosen, cost, least)
		}
	}
}
