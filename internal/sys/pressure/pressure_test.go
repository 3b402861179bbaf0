package pressure

import (
	"testing"
	"time"

	"trunkline/internal/sys/mono"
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

func TestOnlyALightProcessThatIsStarvedKeepsTheBeat(t *testing.T) {
	var g Gauge
	var used time.Duration
	now := mono.Time(time.Hour)
	onBeat := func(lateness time.Duration, cores float64, span time.Duration) (on bool) {
		for range span / Beat {
			now, used = now.Add(Beat), used+time.Duration(cores*float64(Beat))
			g.Woke(now, now.Add(-lateness))
			on = g.OnBeat(now, func() time.Duration { return used })
		}
		return on
	}
	const slightly, badly = (pressedLateness + starvedLateness) / 2, 2 * starvedLateness
	for i, step := range []struct {
		lateness time.Duration
		cores    float64
		want     bool
	}{{slightly, 0.03, false}, {badly, 0.3, false}, {badly, 0.03, true}, {slightly, 0.03, true}, {0, 0.03, false}, {slightly, 0.03, false}} {
		if got := onBeat(step.lateness, step.cores, 2*pressedFor); got != step.want {
			t.Errorf("step %d, %+v: %t", i, step, got)
		}
	}
	if onBeat(badly, 0.03, pressedFor); !onBeat(badly, 0.3, lightFor/2) || onBeat(badly, 0.3, lightFor) {
		t.Error("a burst must not end the beat, and a lasting load must")
	}
}
