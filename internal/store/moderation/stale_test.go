package moderation

import (
	"errors"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/store/moderation/ledger"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// Holding the lock stands for a stop of the relay.
func TestARulingThatIsHeldUpPastItsTimeIsNotMade(t *testing.T) {
	layout := &cluster.Layout{Regions: []cluster.Region{{Relays: []cluster.Relay{{ID: 1}}}}}
	s, err := Open(Config{Layout: layout, Self: 1, Dir: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = s.Close() }()
	<-s.Current()

	s.mu.Lock()
	by := mono.Now().Add(50 * time.Millisecond)
	time.AfterFunc(100*time.Millisecond, s.mu.Unlock)
	err = s.Submit(Request{Meeting: "m", Message: &protocol.Message{Type: protocol.Readmit, Participant: "bo"}, By: by}, func(Outcome) {})
	s.do(func(mono.Time) {
		if made := s.ledger.Rulings("m"); !errors.Is(err, ErrStale) || len(made) > 0 {
			t.Errorf("it gives %v, and the ledger has %v", err, made)
		}
	})
}

func TestAStopDoesNotMoveTheDateOfAnInstant(t *testing.T) {
	anHourAgo := ledger.DateOf(time.Now().Add(-time.Hour))
	if got := date(mono.Now().Add(-time.Hour)); got+1000 < anHourAgo || got > anHourAgo+60000 {
		t.Errorf("an hour ago it was %d, not %d", anHourAgo, got)
	}
}
