package server

import (
	"testing"
	"time"

	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/schedule"
)

func TestOnlyWhatMayWaitSitsOutAHurry(t *testing.T) {
	const due, patience = mono.Time(time.Hour), 80 * time.Millisecond
	for hurry, want := range map[time.Duration]time.Duration{-time.Second: 0, patience / 2: patience / 2, time.Minute: patience} {
		w := &worker{loop: new(schedule.Loop)}
		w.patience.Store(int64(patience))
		w.loop.Hurry(due.Add(hurry))
		w.plan(&w.waiting, nil, due)
		if got := w.deadline().Sub(due); got != want {
			t.Errorf("in a hurry of %v a notice waits %v, want %v", hurry, got, want)
		}
		w.plan(&w.quiet, nil, due)
		if got := w.deadline().Sub(due); got != 0 {
			t.Errorf("in a hurry of %v a heartbeat waits %v", hurry, got)
		}
	}
}
