package shedding

import (
	"testing"
	"time"
)

func TestARelayIsBusyByItsWorkAndItsWaitsForACore(t *testing.T) {
	var p pressure
	for _, step := range []struct {
		name           string
		lasts          time.Duration
		working, awake float64
		busy           bool
	}{
		{"with room", time.Minute, 0.15, 0.17, false},
		{"after a burst", 100 * time.Millisecond, 1, 1, false},
		{"nearly idle on a full machine", time.Minute, 0.02, 0.6, false},
		{"at work on a full machine", 3 * time.Second, 0.15, 0.4, true},
		{"once it has saved half", time.Minute, 0.12, 0.13, true},
		{"when most viewers have left", 5 * time.Second, 0.05, 0.06, false},
		{"with much work", 2 * time.Second, 0.5, 0.5, true},
	} {
		for range step.lasts / period {
			p.follow(period, Sample{Working: step.working, Awake: step.awake})
		}
		if p.busy != step.busy {
			t.Errorf("%s it is busy: %t", step.name, p.busy)
		}
	}
}
