package server_test

import (
	"strings"
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

func sleepToTheSecond() { time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second))) }

// endAfterIssuing has a clock that is ahead issue a token just before an ending, and a right one as soon as the call and its wait_ms are over.
func endAfterIssuing(t *testing.T, ahead time.Duration, byHost, waits bool) {
	c := start(t, 1, config.Limits{})
	host, ending := c.Dial("east-1"), protocol.Message{Type: protocol.EndMeeting}
	host.Must(protocol.Message{Type: protocol.Join, Token: c.Token("host", token.Host), Offer: watching})
	sleepToTheSecond() // or the rounding of its date would take something off the lead
	signed := must(token.Issue(c.Config.Key, token.Claims{
		Meeting: relaytest.Meeting, Subject: "ada", Role: token.Audience, Issued: time.Now().Add(ahead), Expires: time.Now().Add(time.Hour),
	}))
	if byHost {
		ending.Waits = waits
		time.Sleep(time.Duration(host.Must(ending).WaitMs) * time.Millisecond)
	} else {
		must(c.Relays["east-1"].Moderation().Rule(t.Context(), relaytest.Meeting, &ending))
	}
	next := c.Token("ada", token.Audience)
	wantReason(t, c.Dial("east-1").Ask(protocol.Message{Type: protocol.GetICEServers, Token: signed}), protocol.MeetingEnded)
	c.Dial("east-1").Must(protocol.Message{Type: protocol.GetICEServers, Token: next})
}

func TestAnEndingVoidsATokenThatNoRelayWasShown(t *testing.T) {
	t.Parallel()
	relaytest.Run(t, "at the API", func(t *testing.T) { endAfterIssuing(t, token.ClockSkew, false, false) })
	relaytest.Run(t, "by a host", func(t *testing.T) { endAfterIssuing(t, 2*time.Second, true, false) })
}

func TestAHostsEndingVoidsASeenTokenFromAClockThatIsFarAhead(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c := start(t, 3, config.Limits{})
		host, join := c.Dial("east-2"), attendee(c, "")
		host.Must(protocol.Message{Type: protocol.Join, Token: c.Token("host", token.Host), Offer: watching})
		join.Token = must(token.Issue(c.Config.Key, token.Claims{
			Meeting: relaytest.Meeting, Subject: "ada", Role: token.Audience, Issued: time.Now().Add(token.ClockSkew), Expires: time.Now().Add(time.Hour),
		}))
		c.Dial("east-1").Must(join)
		host.Must(protocol.Message{Type: protocol.EndMeeting})
		wantBarredEverywhere(t, c, join, protocol.MeetingEnded)
	})
}

func TestAHostsEndingVoidsAnUnseenTokenFromAClockThatIsFarAhead(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) { endAfterIssuing(t, token.ClockSkew, true, true) })
}

func TestADrainWaitsForTheReplyToAnEnding(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c := start(t, 3, config.Limits{})
		host := watch(t, as(c, "east-1", "host", token.Host))
		ada, _ := attend(c)
		outcome := make(chan error)
		go func() { outcome <- host.EndMeeting(t.Context()) }()
		wantReason(t, ada.Expect(protocol.Closed), protocol.MeetingEnded)
		c.Relays["east-1"].Drain()
		check(t, c.Relays["east-1"].Close())
		check(t, <-outcome)
	})
}

func TestTheEndingOfAHostThatDoesNotWaitVoidsAnUnseenToken(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) { endAfterIssuing(t, token.ClockSkew, true, false) })
}

func TestATokenFromJustAfterAnEndingsAckIsToldThatANewerIsNeeded(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c := start(t, 1, config.Limits{})
		host := c.Dial("east-1")
		host.Must(protocol.Message{Type: protocol.Join, Token: c.Token("host", token.Host), Offer: watching})
		host.Must(protocol.Message{Type: protocol.EndMeeting})
		reply := c.Dial("east-1").Ask(protocol.Message{Type: protocol.GetICEServers, Token: c.Token("ada", token.Audience)})
		if reply.Reason != protocol.MeetingEnded || !strings.Contains(reply.Detail, "newer token") {
			t.Errorf("it gets %s: %s", reply.Reason, reply.Detail)
		}
	})
}
