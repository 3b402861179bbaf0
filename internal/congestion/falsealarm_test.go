package congestion

import (
	"fmt"
	"testing"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/lab/netem"
)

// longestOverflow is the longest time for which a tenth of the base packets overflowed in every half second.
func longestOverflow(moments []moment) (longest time.Duration) {
	const span = 5
	var run time.Duration
	for i := 0; i+span <= len(moments); i += span {
		var sent, dropped int
		for _, m := range moments[i : i+span] {
			sent, dropped = sent+m.base, dropped+m.baseOverflowed
		}
		if run += span * momentLength; 10*dropped <= sent {
			run = 0
		}
		longest = max(longest, run)
	}
	return longest
}

// The pauses of busy machines pass for waits behind a download, which is no reason to shed a base layer. A policer is.
func TestAPolicerDoesNotPassForADownloadForLong(t *testing.T) {
	for _, line := range []netem.Shape{
		{Capacity: 800 * units.Kbps, Policer: 20_000, Jitter: 5 * ms},
		{Capacity: 800 * units.Kbps, Policer: 20_000, Jitter: 15 * ms},
		{Capacity: 500 * units.Kbps, Policer: 10_000, Jitter: 5 * ms, Loss: 0.01},
		{Capacity: 950 * units.Kbps, Policer: 50_000, Jitter: 5 * ms},
	} {
		t.Run(fmt.Sprint(line.Capacity, " ", line.Jitter), func(t *testing.T) {
			t.Parallel()
			s := home()
			s.shape, s.wanted, s.pauses = line, watching(6), 500*ms
			s.shape.Delay = 20 * ms
			for seed := range uint64(100) {
				if long := longestOverflow(simulate(s, seed).moments); long >= 3*time.Second {
					t.Errorf("seed %d: base packets overflow for %v", seed, long)
				}
			}
		})
	}
}
