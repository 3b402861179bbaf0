package sim_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"

	"trunkline/internal/lab/invent"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/lab/sim"
)

// split takes a seed's cluster and meetings, and deals the relays of all regions, or of two neighbours, onto the
// sides of one partition. It returns nil for a cluster with no trunk or a thin one, and if a side stays empty.
func split(t *testing.T, seed uint64) *scenario.Scenario {
	t.Helper()
	whole := invented(t, seed, invent.Size{})
	head, _, _ := strings.Cut(invent.Scenario(seed, invent.Size{}), "events:\n")
	if len(whole.Trunks) == 0 || strings.Contains(head, "capacity") {
		return nil
	}
	random := rand.New(rand.NewPCG(seed, 7))
	ends := whole.Trunks[random.IntN(len(whole.Trunks))].Between
	all, spared := random.IntN(2) == 0, []float64{0, 0, 0.2}[random.IntN(3)]
	var sides [2][]string
	for i, region := range whole.Regions {
		for place := range region.Relays {
			if (all || i == ends[0] || i == ends[1]) && random.Float64() >= spared {
				side := &sides[random.IntN(2)]
				*side = append(*side, fmt.Sprintf("%s-%d", region.Name, place+1))
			}
		}
	}
	if len(sides[0]) == 0 || len(sides[1]) == 0 {
		return nil
	}
	at, length := 1200+random.IntN(500), 3200
	if random.IntN(5) == 0 {
		length = 400 + random.IntN(2000)
	}
	event := fmt.Sprintf("events:\n  - {at: %dms, partition: [[%s], [%s]], one_way: %t, for: %dms}\nduration: %dms\n",
		at, strings.Join(sides[0], ", "), strings.Join(sides[1], ", "), random.IntN(3) == 0, length, at+3700)
	if *story {
		fmt.Print("but with these ", event)
	}
	s, err := scenario.Parse("split", []byte(head+event))
	if err != nil {
		t.Fatalf("seed %d: %v", seed, err)
	}
	return s
}

// TestSplits sweeps partitions that cut through many regions at once, which TestSeeds seldom draws.
func TestSplits(t *testing.T) {
	t.Parallel()
	var runs atomic.Uint64
	sweep(t, "splits", func(uint64, *sim.Result) { runs.Add(1) })
	if t.Logf("%d partitions", runs.Load()); runs.Load() == 0 {
		t.Error("no seed made a partition")
	}
}
