package shedding

import (
	"testing"
	"time"

	"trunkline/internal/sys/mono"
)

// contended is a relay that waits for a core half of the time.
type contended struct {
	Governor
	at time.Duration
}

func (c *contended) run(d, late time.Duration, rush bool) Step {
	for end := c.at + d; c.at < end; c.at += period {
		if c.Turn(mono.Time(time.Hour+c.at), c.at*3/10, c.at*7/10) {
			c.Measure(Sample{Awake: 1, Working: 0.3, Queued: period / 2, Late: late, Rush: rush})
		}
	}
	return c.Share().Step()
}

func TestWhatARushCostIsTakenBackWhenItEndsButNotAgainAndAgain(t *testing.T) {
	for name, test := range map[string]struct {
		lateFor time.Duration
		rush    bool
		during  Step
		lifted  bool
	}{
		"a rush":                   {1700 * ms, true, HighLayer, true},
		"nearly a cut":             {1500 * ms, true, Delay, true},
		"no rush":                  {1700 * ms, false, HighLayer, false},
		"more than the high layer": {2700 * ms, true, MediumLayer, false},
	} {
		var c contended
		c.run(5*time.Second, 0, test.rush)
		during := c.run(test.lateFor, 300*ms, test.rush)
		c.run(2*period, 0, false)
		after := c.run(400*ms, 300*ms, false) // a change of speaker
		if during != test.during || (after == Delay) != test.lifted {
			t.Errorf("%s: it gives up %v, and then %v", name, during, after)
		}
		if c.run(1400*ms, 300*ms, true); c.run(2*period, 0, false) == Delay {
			t.Errorf("%s: a second cut is lifted too", name)
		}
	}
}
