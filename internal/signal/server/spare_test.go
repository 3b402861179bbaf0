package server_test

import (
	"testing"

	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

// docs/moderation.md: a removal "closes their connections, and refuses them with any token".
func TestSomebodyRemovedGetsNoSpareConnection(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})
		if _, err := c.Relays["east-1"].Moderation().Rule(t.Context(), relaytest.Meeting, &protocol.Message{Type: protocol.Remove, Participant: "bo"}); err != nil {
			t.Fatal(err)
		}
		if reply := c.Dial("east-1").Ask(protocol.Message{Type: protocol.Reserve, Token: c.Token("bo", token.Audience)}); reply.Reason != protocol.Removed {
			t.Errorf("reserve got %q, want it refused as removed", reply.Type)
		}
	})
}

func TestARulingThatBarsSomebodyClosesTheirSpareConnection(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		for kind, want := range map[protocol.Type]protocol.Reason{protocol.Remove: protocol.Removed, protocol.EndMeeting: protocol.MeetingEnded} {
			c := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})
			spare := c.Dial("east-1")
			spare.Must(protocol.Message{Type: protocol.Reserve, Token: c.Token("bo", token.Audience)})
			must(c.Relays["east-1"].Moderation().Rule(t.Context(), relaytest.Meeting, &protocol.Message{Type: kind, Participant: "bo"}))
			wantReason(t, spare.Expect(protocol.Closed), want)
		}
	})
}
