package moderation

import (
	"testing"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/protocol"
)

// The third relay has restarted in a cut. Its caller gives up, unheard, and decides otherwise through the first.
func TestARequestThatWaitsForTheRulingsUndoesNoLaterOne(t *testing.T) {
	var all group
	layout := &cluster.Layout{Regions: []cluster.Region{{Relays: []cluster.Relay{{ID: 1}, {ID: 2}, {ID: 3}}}}}
	start := func(self cluster.RelayID) *Store {
		return all.open(t, Config{Layout: layout, Self: self, Dir: t.TempDir()})
	}
	first, second, third := start(1), start(2), start(3)
	<-first.Current()
	<-second.Current()
	if err := first.Sync(t.Context(), ada.Meeting); err != nil {
		t.Fatal(err)
	}
	all.apart.Store(3)
	_ = third.Close()
	third = start(3)

	older := make(chan error)
	go func() {
		_, err := third.Rule(t.Context(), ada.Meeting, &protocol.Message{Type: protocol.Readmit, Participant: ada.Subject})
		older <- err
	}()
	time.Sleep(300 * time.Millisecond)
	if _, err := first.Rule(t.Context(), ada.Meeting, &protocol.Message{Type: protocol.Remove, Participant: ada.Subject}); err != nil {
		t.Error(err)
	}
	all.apart.Store(0)
	if err := <-older; err == nil || first.Standing(ada).Barred != protocol.Removed {
		t.Errorf("the older request has won: %v", err)
	}
}
