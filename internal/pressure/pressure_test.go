package pressure

import (
	"testing"
	"time"

	"trunkline/internal/mono"
)

func TestOnlySteadyLatenessOrLoadPresses(t *testing.T) {
	var g Gauge
	now := mono.Time(time.Hour)
	g.Woke(now, now.Add(-time.Second))
	g.Worked(now, pressedLoad)
	for range 10 * latenessWakes {
		g.Woke(now, now.Add(time.Second))
	}
	if g.Pressed(now) {
		t.Fatal("pressed by one late wake, early ones, or a fair load")
	}
	for range latenessWakes {
		g.Woke(now, now.Add(-time.Millisecond))
	}
	if !g.Pressed(now) || g.Pressed(now.Add(pressedFor)) {
		t.Fatal("late wakes must press it, for a while")
	}
	now = now.Add(pressedFor)
	if g.Worked(now, 0.9); !g.Pressed(now) {
		t.Fatal("not pressed by its load")
	}
}
