package hosts

import (
	"math/rand/v2"
	"testing"
	"time"

	"trunkline/internal/sys/mono"
)

func TestTheClockIsWithinItsDoubtOnALopsidedNetwork(t *testing.T) {
	random, f := rand.New(rand.NewPCG(1, 1)), follower{}
	const ahead = -37 * time.Hour
	for i := range 500 {
		asked := mono.Time(100 * time.Hour).Add(time.Duration(i) * readEvery)
		arrived := asked.Add(2*time.Millisecond + time.Duration(random.ExpFloat64()*float64(5*time.Millisecond)))
		offset, doubt := f.add(asked, arrived.Add(ahead), arrived.Add(time.Duration(random.ExpFloat64()*float64(time.Millisecond))))
		if wrong := (offset - ahead).Abs(); wrong > doubt+1 || i >= readingsKept && doubt > 2*time.Millisecond {
			t.Fatalf("reading %d: wrong by %v, with a doubt of %v", i, wrong, doubt)
		}
	}
}
