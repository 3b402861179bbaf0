package notice

import (
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const start = mono.Time(time.Hour)

func TestEachChangeIsToldOnceAndItsEndWhenTheLayerPlays(t *testing.T) {
	var s Shortfall
	var told []protocol.Reason
	out := &Outbox{Send: func(n *Notice) { told = append(told, n.Reason) }, Cache: Cache{}}
	low := Status{Layer: protocol.Low, Reason: protocol.LastMileCongested}
	expect := func(what string, current Status, restored protocol.Layer, want ...protocol.Reason) {
		t.Helper()
		told = nil
		if s.Report(out, 1, current, false, restored); !slices.Equal(told, want) {
			t.Errorf("%s: it was told %q, not %q", what, told, want)
		}
	}
	expect("as asked", Status{}, protocol.High)
	expect("lowered", low, media.NoLayer, low.Reason)
	expect("still lowered", low, media.NoLayer)
	s.Repeat()
	expect("repeated", low, media.NoLayer, low.Reason)
	expect("raised, with no keyframe yet", Status{}, media.NoLayer)
	expect("playing", Status{}, protocol.High, "")
	s.Repeat()
	expect("nothing to repeat", Status{}, protocol.High)
}

func TestOnlyAWholeRunOfTheDueLayerEndsTheWait(t *testing.T) {
	for run, overdue := range map[time.Duration]bool{wholeRun - time.Millisecond: true, wholeRun: false} {
		var s Shortfall
		s.Review(start)
		from := start.Add(time.Second)
		s.NoteFrame(from, true, true)
		s.NoteFrame(from.Add(run), false, true)
		if got := s.Overdue(start.Add(StalledAfter + time.Millisecond)); got != overdue {
			t.Errorf("after a run of %v, overdue is %v", run, got)
		}
	}
}

func TestTheWaitRunsOnThroughAChangeOfSpeaker(t *testing.T) {
	var last, next Shortfall
	last.Review(start)
	next.Review(start.Add(time.Second))
	if next.Inherit(last.Since()); next.Since() != start {
		t.Errorf("the wait began %v late", next.Since().Sub(start))
	}
}

func TestOnlyAWholeRunAfterItsKeyframeEndsARunOfBreaks(t *testing.T) {
	for run, keeps := range map[time.Duration]bool{wholeRun - time.Millisecond: true, wholeRun: false} {
		var s Shortfall
		s.NoteBreak(start, start, start)
		left := start.Add(1500 * time.Millisecond)
		s.NoteKeyframe(left)
		s.NoteKeyframe(left.Add(run / 2)) // ends no break
		end := left.Add(run)
		s.NoteBreak(end, end, end)
		if got := s.KeepsBreaking(end, end); got != keeps {
			t.Errorf("after a run of %v, it keeps breaking is %v", run, got)
		}
	}
}
