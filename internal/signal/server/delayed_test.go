package server_test

import (
	"testing"

	"trunkline/internal/config"
	"trunkline/internal/lab/known"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/signal/token"
	"trunkline/protocol"
)

// The test stands for a proxy that holds a request up, and loses the hang-up behind it.
func TestARequestThatTheNetworkDelaysUndoesNoLaterRuling(t *testing.T) {
	known.Bug(t, "bug-delayed-request-undoes-a-ruling", "the older request has won", func(t *testing.T) {
		c := start(t, 1, config.Limits{})
		join := attendee(c, "")
		join.Token = c.Token("host", token.Host)
		abandoned := c.Dial("east-1")
		abandoned.Must(join)
		delayed := protocol.Message{Type: protocol.Readmit, Participant: "bo"}

		must(c.Relays["east-1"].Moderation().Rule(t.Context(), relaytest.Meeting, &protocol.Message{Type: protocol.Remove, Participant: "bo"}))
		abandoned.Ask(delayed)
		if reply := c.Dial("east-1").Ask(protocol.Message{Type: protocol.GetICEServers, Token: c.Token("bo", token.Audience)}); reply.Reason != protocol.Removed {
			t.Error("the older request has won")
		}
	})
}
