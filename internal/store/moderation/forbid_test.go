package moderation

import (
	"cmp"
	"maps"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/base/cluster"
	"trunkline/internal/base/media"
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
	readmitLong, ownName := protocol.Message{Type: protocol.Readmit, Participant: longSub}, token.FullName(token.OwnIssuer, ada.Sub)
	muteOf := func(kind protocol.Kind) []protocol.Message {
		return []protocol.Message{{Type: protocol.Mute, Participant: ada.Subject, Kind: kind}}
	}
	type kinds map[media.Kind]bool
	camera, all := kinds{media.Camera: true}, kinds{media.Microphone: true, media.Camera: true, media.Screen: true}
	for name, c := range map[string]struct {
		requests   []protocol.Message
		lapsed     bool
		noProvider bool
		host       bool
		listed     string // her source's name, unless that is her full one
		forbids    kinds
	}{
		"a mute":                         {requests: []protocol.Message{mute}, forbids: camera},
		"a mute of her microphone":       {requests: muteOf(protocol.Microphone), forbids: kinds{media.Microphone: true}},
		"a mute of her screen":           {requests: muteOf(protocol.Screen), forbids: kinds{media.Screen: true}},
		"a removal":                      {requests: []protocol.Message{remove}, forbids: all},
		"a place in the audience":        {requests: []protocol.Message{sendBack}, forbids: all},
		"a mute in the next meeting":     {requests: []protocol.Message{end, mute}, forbids: camera},
		"rulings of an ended meeting":    {requests: []protocol.Message{mute, remove, sendBack, end}},
		"a mute that has lapsed":         {requests: []protocol.Message{mute}, lapsed: true},
		"readmitted by her other name":   {requests: []protocol.Message{remove, {Type: protocol.Readmit, Participant: ada.Sub}}},
		"a host's place in the audience": {requests: []protocol.Message{sendBack}, host: true},
		"a host's mute":                  {requests: []protocol.Message{mute}, host: true, forbids: camera},
		"a removal by a hashed name":     {requests: []protocol.Message{removeHash}, listed: removeHash.Participant, forbids: all},
		"readmitted by a hash's sub":     {requests: []protocol.Message{removeHash, readmitLong}, listed: removeHash.Participant},
		"a removal by a hash's sub":      {requests: []protocol.Message{{Type: protocol.Remove, Participant: longSub}}, listed: removeHash.Participant, forbids: all},
		"her namesake's source":          {requests: []protocol.Message{remove}, listed: ownName},
		"her namesake is readmitted":     {requests: []protocol.Message{removeSub, {Type: protocol.Readmit, Participant: ownName}}, forbids: all},
		"a sub that may be another's":    {requests: []protocol.Message{remove}, listed: ada.Sub},
		"a bare sub that is removed":     {requests: []protocol.Message{removeSub}, listed: ada.Sub, forbids: all},
		"a full name, with no provider":  {requests: []protocol.Message{{Type: protocol.Remove, Participant: ownName}}, listed: ada.Sub, noProvider: true, forbids: all},
		"a removal by her sub":           {requests: []protocol.Message{removeSub}, forbids: all},
		"readmitted by her full name":    {requests: []protocol.Message{removeSub, {Type: protocol.Readmit, Participant: ada.Subject}}},
	} {
		t.Run(name, func(t *testing.T) {
			today := time.Now()
			synctest.Test(t, func(t *testing.T) {
				time.Sleep(time.Until(today)) // a bubble begins before package mono's zero
				var mu sync.Mutex
				forbade := kinds{}
				dirs := []string{1: t.TempDir(), 2: t.TempDir()}
				layout := &cluster.Layout{Regions: []cluster.Region{{Relays: []cluster.Relay{{ID: 1}, {ID: 2}}}}}
				issuers := []string{ada.Issuer}
				if c.noProvider {
					issuers = nil
				}
				var both group
				start := func(self cluster.RelayID) *Store {
					return both.open(t, Config{
						Layout: layout, Self: self, Dir: dirs[self], Issuers: func() []string { return issuers },
						Forbid: func(_, name string, stops func(media.Kind, bool) bool) {
							go func() {
								mu.Lock()
								defer mu.Unlock()
								for kind := range all {
									if name == cmp.Or(c.listed, ada.Subject) && stops(kind, c.host) {
										forbade[kind] = true
									}
								}
							}()
						},
					})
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
				mu.Lock()
				clear(forbade)
				mu.Unlock()
				dirs[2] = t.TempDir()
				<-start(2).Current()
				time.Sleep(time.Second)
				mu.Lock()
				defer mu.Unlock()
				if !maps.Equal(forbade, c.forbids) {
					t.Errorf("it forbade %v, not %v", forbade, c.forbids)
				}
			})
		})
	}
}
