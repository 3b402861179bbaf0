package moderation

import (
	"bytes"
	"sync/atomic"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/protocol"
)

// The third relay has restarted in a cut. Its caller gives up, unheard, and decides otherwise through the first.
func TestARequestThatWaitsForTheRulingsUndoesNoLaterOne(t *testing.T) {
	var stores [4]atomic.Pointer[Store]
	var cut atomic.Bool
	layout := &cluster.Layout{Regions: []cluster.Region{{Relays: []cluster.Relay{{ID: 1}, {ID: 2}, {ID: 3}}}}}
	start := func(self cluster.RelayID) *Store {
		s, err := Open(Config{Layout: layout, Self: self, Dir: t.TempDir(), SendRulings: func(to cluster.RelayID, payload []byte) {
			if other := stores[to].Load(); other != nil && (!cut.Load() || self != 3 && to != 3) {
				go other.HandleRulings(self, bytes.Clone(payload))
			}
		}})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = s.Close() })
		stores[self].Store(s)
		return s
	}
	first, second, third := start(1), start(2), start(3)
	<-first.Current()
	<-second.Current()
	cut.Store(true)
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
	cut.Store(false)
	if err := <-older; err == nil || first.Standing(ada).Barred != protocol.Removed {
		t.Errorf("the older request has won: %v", err)
	}
}
