package relay_test

import (
	"sync"
	"testing"

	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/schedule"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

func TestClientsAreToldToMoveBeforeTheRestOfASlowTurn(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		identity, err := rtc.NewIdentity()
		if err != nil {
			t.Fatal(err)
		}
		offer, err := rtc.NewOffer(identity, rtc.Shape{VideoSlots: 1})
		if err != nil {
			t.Fatal(err)
		}
		c := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 3})
		client := c.Dial("east-1")
		client.Must(protocol.Message{Type: protocol.Join, Token: c.Token("ada", token.Audience), Offer: offer.SDP})

		// One task finds the relay stranded, and the next does not return until the client knows.
		r, told, stranded := c.Relays["east-1"], make(chan struct{}), false
		slowRuns := false
		strand := sync.OnceFunc(func() { r.SetStranded(true) })
		removeFirst := r.Loop().Add(schedule.Task{Run: func(mono.Time) mono.Time {
			if stranded = slowRuns; stranded {
				strand()
			}
			return mono.Never
		}})
		defer removeFirst(func() {})
		removeSlow := r.Loop().Add(schedule.Task{Run: func(now mono.Time) mono.Time {
			if slowRuns = true; !stranded {
				return now
			}
			<-told
			return mono.Never
		}})
		defer removeSlow(func() {})
		defer close(told)
		if move := client.Expect(protocol.Move); move.Reason != protocol.Stranded {
			t.Errorf("it was told to move for %q", move.Reason)
		}
	})
}
