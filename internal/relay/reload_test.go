package relay_test

import (
	"fmt"
	"strings"
	"testing"

	"trunkline/internal/auth/token"
	"trunkline/internal/base/wire"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

func TestAReloadThatWouldBeAnOutageIsRefused(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c := relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 2}, relaytest.Region{Name: "west", Relays: 1})
		var good config.File
		c.Amend(func(f *config.File) { f.Epoch = 2; good = *f })
		c.StartAll()
		east, west := good.Regions[0].Relays, good.Regions[1].Relays
		regions := func(east, west []config.Relay) []config.Region {
			return []config.Region{{Name: "east", Relays: east}, {Name: "west", Relays: west}}
		}
		for cause, change := range map[string]func(*config.File){
			"already has 2":     func(f *config.File) { f.Epoch = 1 },
			"drain it instead":  func(f *config.File) { f.Regions = regions(east[1:], west) },
			"from east to west": func(f *config.File) { f.Regions = regions(east[1:], []config.Relay{east[0], west[0]}) },
			"put it second":     func(f *config.File) { f.Key = config.NewKey() + " " + f.Key },
		} {
			c.Amend(func(f *config.File) { *f = good; change(f) })
			if err := c.Relays["east-1"].Reload(c.Config); err == nil || !strings.Contains(err.Error(), cause) {
				t.Errorf("wanted %q, got %v", cause, err)
			}
		}
		c.Amend(func(f *config.File) { *f = good })
		join(t, c)
	})
}

func TestAReloadThatTheBackboneRefusesChangesNothing(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c := relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1}, relaytest.Region{Name: "west", Relays: 1})
		c.Restart("east-1")
		rename := func(name string, epoch uint32) error {
			c.Amend(func(f *config.File) { f.Epoch, f.Regions[1].Name, f.Trunks[0].Between[1] = epoch, name, name })
			return c.Relays["east-1"].Reload(c.Config)
		}
		for n := range uint32(wire.MaxRegions - 2) {
			if err := rename(fmt.Sprint("west", n), 2+n); err != nil {
				t.Fatal(err)
			}
		}
		if err := rename("north", 200); err == nil || !strings.Contains(err.Error(), "restart it instead") {
			t.Errorf("a 25th region: %v", err)
		}
		if err := rename("west", 100); err != nil {
			t.Errorf("it has kept the refused file's epoch: %v", err)
		}
	})
}

func TestALoneRelayGrowsIntoAClusterThatOutlivesIt(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c := relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 3})
		var grown config.File
		c.Amend(func(f *config.File) {
			grown = *f
			f.Regions = []config.Region{{Name: "east", Relays: f.Regions[0].Relays[:1]}}
		})
		c.StartAll()
		first, entry := c.Relays["east-1"], c.Token("ada", token.Audience)
		s := join(t, c)

		c.Amend(func(f *config.File) { *f = grown; f.Key += " " + config.NewKey() })
		if err := first.Reload(c.Config); err != nil {
			t.Fatal(err)
		}
		if list := s.Expect(protocol.RelayList); len(list.Relays) != 2 {
			t.Errorf("the failover list is %v", list.Relays)
		}
		join(t, c) // it is acknowledged, though most of the new cell has not started
		c.Restart("east-2")
		c.Restart("east-3")
		resume := s.Expect(protocol.ResumeToken).Resume
		s.Must(protocol.Message{Type: protocol.SetView, View: &protocol.View{Version: 7}})
		if _, err := first.Moderation().Rule(t.Context(), relaytest.Meeting, &protocol.Message{Type: protocol.Remove, Participant: "bob"}); err != nil {
			t.Fatal(err)
		}
		if err := first.Close(); err != nil {
			t.Fatal(err)
		}

		request := protocol.Message{Type: protocol.Join, Token: entry, Resume: resume, Offer: offer(t)}
		if ack := c.Dial("east-2").Must(request); ack.View == nil || ack.View.Version != 7 {
			t.Errorf("the session holds %+v", ack.View)
		}
		request.Token, request.Resume = c.Token("bob", token.Audience), ""
		if reply := c.Dial("east-3").Ask(request); reply.Reason != protocol.Removed {
			t.Errorf("a removed participant got %+v", reply)
		}
	})
}
