package service

import (
	"testing"
	"time"

	"trunkline/internal/recording"
	"trunkline/internal/recording/replica"
)

func TestRecordersThatBeganTogetherAreLevelThoughOneHasSavedFirst(t *testing.T) {
	for _, began := range []time.Duration{time.Millisecond, 7 * time.Second} {
		unsaved := source{status: status{Running: recording.PieceSpan, Clock: began + recording.PieceSpan}}
		saved := unsaved
		saved.Meta.Cover(recording.Window(recording.WindowOf(began)))
		if got := len(level([]source{saved, unsaved})); got != 2 {
			t.Errorf("after a start at %v, %d are level", began, got)
		}
	}
}

func TestOnlyACopyThatWasLostPutsAGapInDoubt(t *testing.T) {
	for name, theirs := range map[string]replica.Meta{"lost": {}, "dropped": {Account: recording.Account{End: recording.End{At: recording.Forever, Of: 1}}}} {
		m := replica.Meta{Info: recording.Info{Started: time.Now().Add(-time.Minute)}}
		noteHolder(&m, 2, replica.Meta{Since: m.Started.UnixMilli()}, false, time.Now())
		noteHolder(&m, 2, theirs, false, time.Now())
		if (m.Doubted != nil) != (name == "lost") {
			t.Errorf("after a copy was %s, %v are in doubt", name, m.Doubted)
		}
	}
}
