package webhook

import (
	"testing"
	"time"

	"trunkline/internal/ops/admin"
	"trunkline/internal/ops/inspect"
)

func TestASenderWhoseRelayRestartsKeepsItsTimeToResume(t *testing.T) {
	for name, newReporter := range map[string]bool{"one reporter": false, "a new reporter": true} {
		t.Run(name, func(t *testing.T) {
			start := time.Unix(1e9, 0)
			at := func(second int) time.Time { return start.Add(time.Duration(second) * time.Second) }
			b, coverage := &book{Meetings: map[string]*meeting{}}, admin.Coverage{Started: map[string]time.Time{"a": at(-100)}}
			b.observe(at(0), onRelay("a", inspect.Source{ID: 7}), coverage)
			b.observe(at(1), onRelay("a", inspect.Source{ID: 7}), coverage) // its last answer stands until the new process speaks up
			b.Queue, coverage.Started["a"] = nil, at(1).Add(-time.Millisecond)
			if newReporter {
				b.forgetSightings()
			}
			for second := 2; second < 20; second++ {
				if b.observe(at(second), nil, coverage); len(b.Queue) > 0 {
					t.Fatalf("after %d s: %s", second, b.Queue[0].Type)
				}
			}
			b.observe(at(21), nil, coverage)
			if len(b.Queue) != 2 {
				t.Errorf("a sender that never came back left %v", b.Queue)
			}
		})
	}
}

func TestASourceOnARelayThatHasJustStartedEndsInTime(t *testing.T) {
	start := time.Unix(1e9, 0)
	b, coverage := &book{Meetings: map[string]*meeting{}}, admin.Coverage{Started: map[string]time.Time{"a": start.Add(-time.Second)}}
	b.observe(start, onRelay("a", inspect.Source{ID: 7}), coverage)
	b.observe(start.Add(time.Second), onRelay("a"), coverage)
	b.observe(start.Add(goneFor), onRelay("a"), coverage)
	if last := b.Queue[len(b.Queue)-1]; last.Type != SourceEnded {
		t.Error("the last event is", last.Type)
	}
}
