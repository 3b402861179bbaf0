package relay_test

import (
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

// The service that issues tokens has its clock 4 s ahead, and docs/configuration.md says that "clocks may differ by 5 s".
// docs/moderation.md: an ending "closes every connection, and refuses every token issued up to then".
func TestAnEndingVoidsTokensFromAClockThatIsSlightlyAhead(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c := alone(t)
		issue := func(subject string) string {
			signed, err := token.Issue(c.Config.Key, token.Claims{
				Meeting: relaytest.Meeting, Subject: subject, Role: token.Speaker, Issued: time.Now().Add(4 * time.Second), Expires: time.Now().Add(time.Hour),
			})
			if err != nil {
				t.Fatal(err)
			}
			return signed
		}
		rule := func(request protocol.Message) {
			if _, err := c.Relays["east-1"].Moderation().Rule(t.Context(), relaytest.Meeting, &request); err != nil {
				t.Fatal(err)
			}
		}
		present, removed := c.Dial("east-1"), issue("bo")
		present.Must(protocol.Message{Type: protocol.Join, Token: issue("ada"), Offer: offer(t)})
		rule(protocol.Message{Type: protocol.Remove, Participant: "bo"})
		rule(protocol.Message{Type: protocol.EndMeeting})

		if reply := c.Dial("east-1").Ask(protocol.Message{Type: protocol.Join, Token: removed, Offer: offer(t)}); reply.Type == protocol.Ack {
			t.Error("the ending let a removed person back in, with the token that they had before it")
		}
		// A connection whose media never comes up is closed after 10 s.
		if closed := present.Expect(protocol.Closed); closed.Reason != protocol.MeetingEnded {
			t.Errorf("a connection outlived the ending, until it was closed as %s", closed.Reason)
		}
	})
}
