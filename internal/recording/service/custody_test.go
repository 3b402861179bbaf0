package service

import (
	"testing"
	"time"

	"trunkline/internal/config/cluster"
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

func TestARecordingIsAtRiskWhileItsRecordersCannotKeepUpWithEachOther(t *testing.T) {
	relays := []cluster.Relay{{ID: 1, Stage: cluster.Active}, {ID: 2, Stage: cluster.Active}, {ID: 3, Stage: cluster.Active}}
	all := &reach{layout: &cluster.Layout{Regions: []cluster.Region{{Relays: relays}}}, relays: relays}
	j := &job{Service: new(Service), recorder: new(recorder), peers: map[cluster.RelayID]*peer{}}
	for _, relay := range relays {
		j.peers[relay.ID] = &peer{status: status{Meta: replica.Meta{Since: 1}}, answeredAt: time.Now()}
	}
	for i, relay := range relays {
		j.peers[relay.ID].Behind = true
		if got := j.lags(all); got != (i > 0) {
			t.Errorf("with %d of three behind, it lags: %v", i+1, got)
		}
	}
}

func TestOnlyACopyThatWasLostPutsAGapInDoubt(t *testing.T) {
	for name, theirs := range map[string]replica.Meta{"lost": {}, "dropped": {Account: recording.Account{End: recording.End{At: recording.Forever, Of: 1}}}} {
		m := replica.Meta{Info: recording.Info{Started: time.Now().Add(-time.Minute)}}
		noteHolder(&m, 2, replica.Meta{Since: m.Started.UnixMilli()}, time.Now())
		noteHolder(&m, 2, theirs, time.Now())
		if (m.Doubted != nil) != (name == "lost") {
			t.Errorf("after a copy was %s, %v are in doubt", name, m.Doubted)
		}
	}
}
