package schedule

import (
	"testing"
	"time"

	"trunkline/internal/sys/mono"
)

func TestWakeUpsTurnAHurriedLoopButOnlySoOften(t *testing.T) {
	for _, hurried := range []mono.Time{0, mono.Never} {
		ticks, now := Ticks{timing: Usual}, mono.Time(time.Hour)
		ticks.Hurry(hurried)
		for range 2 {
			ticks.Turned(now, true)
			wakes := 0
			until, attention := ticks.Sleep(now, mono.Never, mono.Never)
			for ; attention >= ToWakeUp && wakes < 100; wakes++ {
				ticks.Woken()
				ticks.Turned(now, true)
				until, attention = ticks.Sleep(now, mono.Never, mono.Never)
			}
			if now = until; wakes != mostWakeUps {
				t.Errorf("wake-ups brought %d turns in a tick", wakes)
			}
		}
	}
}
