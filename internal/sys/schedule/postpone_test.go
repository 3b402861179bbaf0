package schedule

import (
	"testing"
	"time"

	"trunkline/internal/sys/mono"
)

func TestAPatientTaskRunsByItselfOnceItIsNoLongerPostponed(t *testing.T) {
	l, ran := start(t), make(chan mono.Time, 1)
	until := mono.Now().Add(50 * time.Millisecond)
	l.call(func() { l.Postpone(until) })
	l.Add(Task{Patient: true, Run: func(now mono.Time) mono.Time {
		select {
		case ran <- now:
		default:
		}
		return mono.Never
	}})
	await(t, "its turn", func() bool { return len(ran) > 0 })
	if at := <-ran; at < until {
		t.Errorf("it ran %v early", until.Sub(at))
	}
}
