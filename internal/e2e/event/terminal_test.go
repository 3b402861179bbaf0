package event

import (
	"net/http"
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/sys/memnet"
	"trunkline/protocol"
)

// besideATerminal has two voters each in the east and the west. The fifth is in a region that has a trunk to both, and refuses transit.
func besideATerminal(t *testing.T, test func(*testing.T, *world)) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		w := &world{relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 3}, relaytest.Region{Name: "west", Relays: 3}, relaytest.Region{Name: "north", Relays: 1}), t}
		w.Amend(func(file *config.File) {
			file.Regions[2].Transit, file.Trunks = new(false), append(file.Trunks, config.Trunk{Between: [2]string{"north", "east"}})
		})
		w.startLed()
		time.Sleep(10 * time.Second)
		test(t, w)
	})
}

func TestAVoterThatRefusesTransitCountsForOneSideOfADeadTrunk(t *testing.T) {
	besideATerminal(t, func(t *testing.T, w *world) {
		host, voter := w.attend("east-1", w.Token("host", token.Host)), w.attend("west-1", w.Token("gil", token.Audience))
		poll := must(host.Post(t.Context(), protocol.Item{Kind: protocol.Poll, Text: "late", Options: []string{"yes", "no"}}))
		time.Sleep(2 * time.Second)
		w.setTrunk(memnet.Path{Loss: 1})
		w.ok(host.SetState(t.Context(), poll, protocol.ItemClosed))
		if voter.Vote(w.within(40*time.Second), poll, 2) == nil { // voters are replaced sooner
			t.Error("the west takes a vote after the closing's ack")
		}
		w.api("east-1", "DELETE /attendees/bo", "", http.StatusAccepted)
		w.api("north-1", "POST /activity", `{"type": "post", "item": {"kind": "question", "text": "why"}}`, http.StatusOK)
		w.setTrunk(memnet.Path{})
		time.Sleep(20 * time.Second)
		if got := listed(w.exported("west-2", "").Items); got != "lateclosed[0 0]why[0]" {
			t.Errorf("the export has %s", got)
		}
	})
}

func TestTheSideThatAVoterCountsForGetsTheLeadOfDecisions(t *testing.T) {
	besideATerminal(t, func(_ *testing.T, w *world) {
		for range 3 {
			w.cut("east-1", "east-2", "east-3")
			time.Sleep(8 * time.Second)
			w.api("west-1", "DELETE /attendees/bo", "", http.StatusAccepted) // the east is lost to the north too
			w.heal()
			time.Sleep(5 * time.Second)
			w.setTrunk(memnet.Path{Loss: 1})
			time.Sleep(8 * time.Second)
			w.api("east-1", "POST /attendees/bo/readmit", "", http.StatusAccepted)
			w.setTrunk(memnet.Path{})
			time.Sleep(30 * time.Second)
		}
	})
}

func TestAClosingHoldsThoughOnlyARegionThatRefusesTransitIsLeftWithIt(t *testing.T) {
	besideATerminal(t, func(t *testing.T, w *world) {
		host, voter := w.attend("east-1", w.Token("host", token.Host)), w.attend("west-1", w.Token("gil", token.Audience))
		poll := must(host.Post(t.Context(), protocol.Item{Kind: protocol.Poll, Text: "late", Options: []string{"yes", "no"}}))
		time.Sleep(2 * time.Second)
		w.setTrunk(memnet.Path{Loss: 1})
		w.ok(host.SetState(t.Context(), poll, protocol.ItemClosed))
		host.Close()
		w.cut("east-1", "east-2", "east-3")
		if err := voter.Vote(w.within(40*time.Second), poll, 2); !refusedAs(err, protocol.Forbidden) {
			t.Errorf("a vote after the closing's ack gets %v", err)
		}
	})
}
