package subscribe

import (
	"slices"
	"testing"
	"time"

	"trunkline/internal/sys/mono"
)

func TestInALateShardWhoHasWaitedLongestGoesFirst(t *testing.T) {
	now := mono.Time(time.Hour)
	s := NewScheduler(nil, nil, time.Time{})
	s.SetBusy(true)
	for _, waited := range []int{10, 60, 150, 40, 80} {
		s.add(now.Add(-time.Duration(waited)*time.Millisecond), new(Subscriber))
	}
	s.wakes[2], s.wakes[4] = now.Add(-2*frameHold), now
	for _, newStage := range []int32{0, 3, 1, 0} {
		s.flushFirst(now, newStage)
	}
	if got := s.takeFirst(now, nil); !slices.Equal(got, []int32{2, 1, 3, 0}) {
		t.Errorf("the order is %v", got)
	}
}
