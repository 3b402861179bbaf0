package server_test

import (
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

// docs/moderation.md: ending a meeting "closes every connection, and refuses every token issued up to then".
// These tokens were issued, and used, before the ending. Only their iat is ahead of the relay's clock.
// It is as good to refuse such a token at the door as to void it later.
func TestAnEndingVoidsATokenWhoseDateIsAhead(t *testing.T) {
	t.Parallel()
	for name, issued := range map[string]func() time.Time{
		"iat in milliseconds":        func() time.Time { return time.Unix(time.Now().UnixMilli(), 0) },
		"an issuer's clock 1h ahead": func() time.Time { return time.Now().Add(time.Hour) },
	} {
		relaytest.Run(t, name, func(t *testing.T) {
			c := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})
			identity, _ := rtc.NewIdentity()
			offered, _ := rtc.NewOffer(identity, rtc.Shape{VideoSlots: 1})
			joinAs := func(subject string) protocol.Message {
				signed, err := token.Issue(c.Config.Key, token.Claims{
					Meeting: relaytest.Meeting, Subject: subject, Role: token.Speaker, Issued: issued(), Expires: time.Now().Add(12 * time.Hour),
				})
				if err != nil {
					t.Fatal(err)
				}
				return protocol.Message{Type: protocol.Join, Token: signed, Offer: offered.SDP}
			}
			rule := func(m protocol.Message) {
				if _, err := c.Relays["east-1"].Moderation().Rule(t.Context(), relaytest.Meeting, &m); err != nil {
					t.Fatal(err)
				}
			}
			ada, bo := joinAs("ada"), joinAs("bo")
			if c.Dial("east-1").Ask(ada).Type != protocol.Ack {
				return
			}
			rule(protocol.Message{Type: protocol.Remove, Participant: "bo"})
			time.Sleep(10 * time.Millisecond)
			rule(protocol.Message{Type: protocol.EndMeeting})
			time.Sleep(time.Second)

			if c.Dial("east-1").Ask(ada).Type == protocol.Ack {
				t.Error("after the ending, a token from before it still joins")
			}
			if c.Dial("east-1").Ask(bo).Type == protocol.Ack {
				t.Error("after the ending, somebody who was removed joins with their old token")
			}
		})
	}
}

// The issuer's clock is 4 s ahead, which docs/configuration.md allows: "clocks may differ by 5 s".
func TestAnEndingClosesEveryConnection(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})
		identity, _ := rtc.NewIdentity()
		offered, _ := rtc.NewOffer(identity, rtc.Shape{VideoSlots: 1})
		signed, err := token.Issue(c.Config.Key, token.Claims{
			Meeting: relaytest.Meeting, Subject: "ada", Role: token.Speaker, Issued: time.Now().Add(4 * time.Second), Expires: time.Now().Add(time.Hour),
		})
		if err != nil {
			t.Fatal(err)
		}
		ada := c.Dial("east-1")
		ada.Must(protocol.Message{Type: protocol.Join, Token: signed, Offer: offered.SDP})
		if _, err := c.Relays["east-1"].Moderation().Rule(t.Context(), relaytest.Meeting, &protocol.Message{Type: protocol.EndMeeting}); err != nil {
			t.Fatal(err)
		}
		time.Sleep(500 * time.Millisecond)
		_ = ada.Socket.Write(t.Context(), 1, []byte(`{"type":"hand","id":99,"raised":true}`))
		last := ada.Next("the end or a reply", func(m protocol.Message) bool { return m.Type == protocol.Closed || m.ID == 99 })
		if last.Reason != protocol.MeetingEnded {
			t.Errorf("after the ending the connection is still served: it got %q", last.Type)
		}
	})
}

// The relay that ends the meeting has never seen the token, and its holder is no longer connected.
func TestAnEndingVoidsATokenThatOnlyAnotherRelayWasShown(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c := start(t, 3, config.Limits{})
		join := attendee(c, "")
		join.Token = must(token.Issue(c.Config.Key, token.Claims{
			Meeting: relaytest.Meeting, Subject: "ada", Role: token.Audience, Issued: time.Now().Add(4 * time.Second), Expires: time.Now().Add(time.Hour),
		}))
		ada, rulings := c.Dial("east-1"), c.Relays["east-2"].Moderation()
		ada.Must(join)
		must(rulings.Rule(t.Context(), relaytest.Meeting, &protocol.Message{Type: protocol.Remove, Participant: "ada"}))
		wantReason(t, ada.Expect(protocol.Closed), protocol.Removed)
		must(rulings.Rule(t.Context(), relaytest.Meeting, &protocol.Message{Type: protocol.EndMeeting}))
		for name := range c.Relays {
			relaytest.Await(t, "a refusal on "+name, func() bool {
				return c.Dial(name).Ask(protocol.Message{Type: protocol.GetICEServers, Token: join.Token}).Reason == protocol.MeetingEnded
			})
		}
		c.Restart("east-3")
		wantBarredEverywhere(t, c, join, protocol.MeetingEnded)
	})
}
