package visits

import (
	"testing"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/inspect"
	"trunkline/protocol"
)

func TestAnAbsentSendersFreezeCountsOnlyIfTheyComeBack(t *testing.T) {
	frozen := func(sender string, reason protocol.Reason) inspect.Trouble {
		return inspect.Trouble{Symptom: inspect.Symptom{Frozen: true, Stage: sender == "ada", Reason: reason}, Sender: sender}
	}
	stalled, unreachable, other := frozen("ada", protocol.SourceStalled), frozen("ada", protocol.SourceUnreachable), frozen("bo", protocol.SourceUnreachable)
	for want, test := range map[string]struct {
		stall, away time.Duration // before the loss, and after the source's end
		beside      []inspect.Trouble
	}{
		"| 645s, 0 frozen, 0 low: a left":                                                                    {15 * time.Second, 10 * time.Minute, nil},
		"| 645s, 4 frozen, 0 low: a left, freeze source_unreachable 41s-45s":                                 {15 * time.Second, 10 * time.Minute, []inspect.Trouble{other}},
		"| 690s, 60 frozen, 0 low: a left, freeze source_stalled 10s-1m10s":                                  {time.Minute, 10 * time.Minute, nil},
		"| 105s, 35 frozen, 0 low: a left, freeze source_stalled 10s-25s, freeze source_unreachable 25s-45s": {15 * time.Second, time.Minute, nil},
	} {
		got := story(play(t, func(w *world) {
			diary, tracker := w.stay("a", ""), w.trackers[cluster.IDOf("a")]
			suffer := func(span time.Duration, troubles ...inspect.Trouble) {
				diary.Troubled(troubles)
				time.Sleep(span)
			}
			suffer(test.stall, stalled)
			tracker.NoteSender("", "ada", false)
			suffer(16*time.Second, unreachable)
			suffer(4*time.Second, append(test.beside, unreachable)...)
			suffer(test.away)
			tracker.NoteSender("", "ada", true)
			diary.Closed("", false)
		}))
		if got != want {
			t.Errorf("got  %s\nwant %s", got, want)
		}
	}
}
