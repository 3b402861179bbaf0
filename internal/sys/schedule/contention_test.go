package schedule

import (
	"testing"
	"time"
)

func TestTheTickGrowsWhileALoopWaitsForACore(t *testing.T) {
	l := Loop{Ticks: Ticks{timing: Usual}}
	for _, step := range []struct {
		wait  time.Duration
		wakes int
		want  time.Duration
	}{
		{100 * time.Microsecond, 200, Usual.Tick},
		{2 * time.Millisecond, 20, contendedTick},
		{100 * time.Microsecond, 100, Usual.Tick},
		{time.Minute, 1, contendedTick},
		{0, 40, Usual.Tick}, // one long stop is soon forgotten
	} {
		for range step.wakes {
			l.noteWait(step.wait)
		}
		if got := l.tick(1); got != step.want {
			t.Errorf("after %d waits of %v the tick is %v, want %v", step.wakes, step.wait, got, step.want)
		}
	}
}
