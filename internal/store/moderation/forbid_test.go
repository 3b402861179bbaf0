package moderation

import (
	"bytes"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/config/cluster"
	"trunkline/internal/signal/token"
	"trunkline/internal/store/moderation/ledger"
	"trunkline/protocol"
)

// Forbid ends the pin on a sender who is between relays. A relay that is new to a meeting learns all its old rulings.
func TestAFetchedRulingForbidsOnlyIfItStands(t *testing.T) {
	mute := protocol.Message{Type: protocol.Mute, Participant: ada.Subject, Kind: protocol.Camera}
	remove, end := protocol.Message{Type: protocol.Remove, Participant: ada.Subject}, protocol.Message{Type: protocol.EndMeeting}
	sendBack := protocol.Message{Type: protocol.SetRole, Participant: ada.Subject, Role: protocol.Audience}
	longSub := strings.Repeat("4", 120)
	removeHash := protocol.Message{Type: protocol.Remove, Participant: token.FullName(ada.Issuer, longSub)}
	removeSub := protocol.Message{Type: protocol.Remove, Participant: ada.Sub}
	for name, c := range map[string]struct {
		requests []protocol.Message
		lapsed   bool
		host     bool
		forbids  bool
	}{
		"a mute":                         {requests: []protocol.Message{mute}, forbids: true},
		"a removal":                      {requests: []protocol.Message{remove}, forbids: true},
		"a place in the audience":        {requests: []protocol.Message{sendBack}, forbids: true},
		"a mute in the next meeting":     {requests: []protocol.Message{end, mute}, forbids: true},
		"rulings of an ended meeting":    {requests: []protocol.Message{mute, remove, sendBack, end}},
		"a mute that has lapsed":         {requests: []protocol.Message{mute}, lapsed: true},
		"readmitted by her other name":   {requests: []protocol.Message{remove, {Type: protocol.Readmit, Participant: ada.Sub}}},
		"a host's place in the audience": {requests: []protocol.Message{sendBack}, host: true},
		"a host's mute":                  {requests: []protocol.Message{mute}, host: true, forbids: true},
		"a removal by a hashed name":     {requests: []protocol.Message{removeHash}, forbids: true},
		"readmitted by a hash's sub":     {requests: []protocol.Message{removeHash, {Type: protocol.Readmit, Participant: longSub}}},
		"a removal by her sub":           {requests: []protocol.Message{removeSub}, forbids: true},
		"readmitted by her full name":    {requests: []protocol.Message{removeSub, {Type: protocol.Readmit, Participant: ada.Subject}}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var stores [3]atomic.Pointer[Store]
				var forbade atomic.Bool
				dirs := []string{1: t.TempDir(), 2: t.TempDir()}
				layout := &cluster.Layout{Regions: []cluster.Region{{Relays: []cluster.Relay{{ID: 1}, {ID: 2}}}}}
				start := func(self cluster.RelayID) *Store {
					s, err := Open(Config{
						Layout: layout, Self: self, Dir: dirs[self], Issuers: func() []string { return []string{ada.Issuer} },
						SendRulings: func(to cluster.RelayID, payload []byte) {
							if other := stores[to].Load(); other != nil {
								go other.HandleRulings(self, bytes.Clone(payload))
							}
						},
						Forbid: func(_, _ string, stops func(media.Kind, bool) bool) {
							go func() { forbade.CompareAndSwap(false, stops(media.Camera, c.host)) }()
						},
					})
					if err != nil {
						t.Fatal(err)
					}
					t.Cleanup(func() { _ = s.Close() })
					stores[self].Store(s)
					return s
				}
				first, second := start(1), start(2)
				<-first.Current()
				for _, request := range c.requests {
					time.Sleep(time.Second)
					if _, err := first.Rule(t.Context(), ada.Meeting, &request); err != nil {
						t.Fatal(err)
					}
				}
				_ = second.Close()
				synctest.Wait()
				if c.lapsed {
					_ = first.Close()
					time.Sleep(ledger.StageSpan + time.Minute)
					start(1)
				}
				forbade.Store(false)
				dirs[2] = t.TempDir()
				<-start(2).Current()
				if time.Sleep(time.Second); forbade.Load() != c.forbids {
					t.Errorf("a source was forbidden: %t", forbade.Load())
				}
			})
		})
	}
}
