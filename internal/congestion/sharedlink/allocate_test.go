package sharedlink

import (
	"testing"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

func TestWithheldBaseLayersComeBackBeforeAnyHigherOne(t *testing.T) {
	now, usage := mono.Time(time.Hour), &Usage{Viewers: 10}
	for rank := range pictures {
		usage.Demand[rank] = 10 * baseRate
	}
	usage.Demand[BaseLevels] = 10 * units.Mbps
	a, d := new(allocator), &decision{rate: 8 * units.Mbps, level: Levels}
	a.follow(usage)
	if a.allocate(now, d, usage); d.level >= pictures {
		t.Fatalf("a narrow line has level %v", d.level)
	}
	d.rate = 100 * units.Mbps
	if a.allocate(now.Add(raiseGap), d, usage); d.level != BaseLevels {
		t.Errorf("once it has widened it has level %v", d.level)
	}
	if a.allocate(now.Add(2*raiseGap), d, usage); d.level != Levels {
		t.Errorf("and then %v", d.level)
	}
}
