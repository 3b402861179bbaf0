package server_test

import (
	"testing"
	"time"

	"trunkline/internal/config"
	"trunkline/internal/lab/known"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/signal/token"
	"trunkline/protocol"
)

func TestAnEndingVoidsATokenThatNoRelayWasShown(t *testing.T) {
	known.TimedBug(t, "bug-unseen-token-outlives-an-ending", func(t *testing.T) {
		c := start(t, 1, config.Limits{})
		signed := must(token.Issue(c.Config.Key, token.Claims{
			Meeting: relaytest.Meeting, Subject: "ada", Role: token.Audience, Issued: time.Now().Add(4 * time.Second), Expires: time.Now().Add(time.Hour),
		}))
		must(c.Relays["east-1"].Moderation().Rule(t.Context(), relaytest.Meeting, &protocol.Message{Type: protocol.EndMeeting}))
		wantReason(t, c.Dial("east-1").Ask(protocol.Message{Type: protocol.GetICEServers, Token: signed}), protocol.MeetingEnded)
	})
}
