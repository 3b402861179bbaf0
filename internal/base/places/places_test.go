package places

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestFindAgreesWithASearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var x Index
	for range 100_000 {
		key := random.Uint32N(700)
		if got, want := x.Find(key), slices.Index(x.Keys(), key); got != want {
			t.Fatalf("%d is at %d of %d, not at %d", key, want, len(x.Keys()), got)
		}
		if random.IntN(150) == 0 {
			x.Add(key)
		}
	}
}
