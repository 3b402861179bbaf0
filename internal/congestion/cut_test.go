package congestion

import (
	"testing"
	"time"
)

func TestABurstThatIsCutOffRaisesADoubt(t *testing.T) {
	for name, c := range map[string]struct {
		from, to int // the places that are lost
		doubted  bool
	}{
		"its end":        {30, 50, true},
		"its middle":     {10, 30, false},
		"its last three": {47, 50, false},
		"all of it":      {0, 50, false},
	} {
		s := quietLink(0)
		s.access.bursts.fast = true // so it no longer reads bursts for their rate
		for place := range 51 {     // the last leaves later, and shows the losses
			if place == 50 {
				s.now = s.now.Add(20 * ms)
			}
			if s.Sent(s.now, s.seq, 1200); c.from <= place && place < c.to {
				s.Lost(s.seq)
			} else {
				s.Arrived(s.seq, time.Duration(s.now))
			}
			s.seq++
		}
		if s.Update(s.now); s.InDoubt() != c.doubted {
			t.Errorf("a burst lost %s, and the link is in doubt: %t", name, s.InDoubt())
		}
	}
}
