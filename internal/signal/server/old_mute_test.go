package server_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/base/cluster"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/store/moderation/ledger"
	"trunkline/internal/store/quorum"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

// docs/moderation.md: a mute lasts "until the opposite ruling; for new connections, 24 hours".
// This connection is there, and muted, when the mute turns 24 hours old.
func TestAMuteOutlastsADayOnAConnectionThatStays(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 2})
		moderation, other := c.Relays["east-1"].Moderation(), cluster.IDOf("east-2")
		lapses := time.Now().Add(3 * time.Second)
		yesterday, err := ledger.New(ledger.Config{
			Layout: c.Config.Layout, Self: other, Random: rand.New(rand.NewPCG(1, 1)),
			Date: func(mono.Time) ledger.Date { return ledger.DateOf(lapses.Add(-ledger.StageSpan)) },
			Send: func(_ cluster.RelayID, packet []byte) { moderation.HandleRulings(other, packet) },
			Save: func(quorum.Commit) {}, Changed: func(ledger.Ruling) {}, Fetched: func() {},
		}, nil)
		if err != nil {
			t.Fatal(err)
		}
		mute := ledger.Question{Meeting: relaytest.Meeting, Participant: "studio", Topic: ledger.CameraMuted}
		_, _ = yesterday.Write(mono.Now(), ledger.Write{Question: mute, Yes: true}, func([]string, error) {})
		yesterday.Poll(mono.Now())

		identity, _ := rtc.NewIdentity()
		offered, _ := rtc.NewOffer(identity, rtc.Shape{VideoSlots: 1})
		studio := c.Dial("east-1")
		studio.Must(protocol.Message{Type: protocol.Join, Token: c.Token("studio", token.Speaker), Offer: offered.SDP})
		if standing := studio.Expect(protocol.Standing); len(standing.Muted) != 1 {
			t.Fatalf("it began with %v muted", standing.Muted)
		}
		time.Sleep(time.Until(lapses) + 100*time.Millisecond)
		if _, err := moderation.Rule(t.Context(), relaytest.Meeting, &protocol.Message{Type: protocol.Mute, Participant: "studio", Kind: protocol.Microphone}); err != nil {
			t.Fatal(err)
		}
		if standing := studio.Expect(protocol.Standing); len(standing.Muted) != 2 {
			t.Errorf("muting the microphone has unmuted the camera: muted is %v", standing.Muted)
		}
		host := c.Dial("east-2")
		host.Must(protocol.Message{Type: protocol.Join, Token: c.Token("host", token.Host), Offer: offered.SDP})
		host.Next("both mutes in the hosts' list", func(m protocol.Message) bool {
			return slices.ContainsFunc(m.People, func(p protocol.Person) bool { return len(p.Muted) == 2 })
		})
	})
}
