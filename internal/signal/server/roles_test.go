package server_test

import (
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func twoRegions(t *testing.T) *relaytest.Cluster {
	return relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 3}, relaytest.Region{Name: "west", Relays: 3})
}

func as(c *relaytest.Cluster, relay, subject string, role token.Role) client.Config {
	return client.Config{Relays: []string{c.HTTP(relay)}, Token: c.Token(subject, role)}
}

func watch(t *testing.T, config client.Config) *relaytest.Viewer {
	t.Helper()
	v, err := relaytest.Watch(t.Context(), config)
	check(t, err)
	t.Cleanup(v.Close)
	return v
}

func speak(t *testing.T, config client.Config) *relaytest.Speaker {
	t.Helper()
	s, err := relaytest.Speak(t.Context(), config)
	check(t, err)
	t.Cleanup(s.Close)
	return s
}

func wantRefused(t *testing.T, err error, want protocol.Reason) {
	t.Helper()
	if refused, ok := errors.AsType[*client.RefusedError](err); !ok || refused.Reason != want {
		t.Errorf("got %v, want %s", err, want)
	}
}

func wantEnd(t *testing.T, c *client.Client, want protocol.Reason) {
	t.Helper()
	relaytest.Await(t, "the client to end", func() bool { return c.Err() != nil })
	wantRefused(t, c.Err(), want)
}

func wantBarredEverywhere(t *testing.T, c *relaytest.Cluster, join protocol.Message, want protocol.Reason) {
	t.Helper()
	for name := range c.Relays {
		s := c.Dial(name)
		join.LastResort = true
		wantReason(t, s.Ask(join), want)
	}
}

func TestRemovalHoldsEverywhereAndAcrossRestarts(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c := twoRegions(t)
		host, ada := watch(t, as(c, "east-1", "host", token.Host)), speak(t, as(c, "west-2", "ada", token.Speaker))
		relaytest.Await(t, "ada's camera", func() bool { return len(host.Sources()) == 1 })
		check(t, c.Relays["west-3"].Close()) // it misses the removal
		wantRefused(t, ada.Remove(t.Context(), "host"), protocol.Forbidden)
		wantRefused(t, host.Remove(t.Context(), ""), protocol.BadRequest)
		check(t, host.Remove(t.Context(), "ada"))
		wantEnd(t, ada.Client, protocol.Removed)
		relaytest.Await(t, "ada's camera to go", func() bool { return len(host.Sources()) == 0 })

		c.Restart("west-3")
		wantReason(t, c.Dial("west-3").Ask(attendee(c, "")), protocol.Removed)
		wantBarredEverywhere(t, c, attendee(c, ada.ResumeToken()), protocol.Removed)

		for _, relay := range c.Relays {
			check(t, relay.Close())
		}
		check(t, os.RemoveAll(must(c.Config.Relay("east-1")).DataDir))
		c.StartAll()
		wantBarredEverywhere(t, c, attendee(c, ""), protocol.Removed)

		must(c.Relays["east-2"].Moderation().Rule(t.Context(), relaytest.Meeting, &protocol.Message{Type: protocol.Readmit, Participant: "ada"}))
		watch(t, as(c, "east-3", "ada", token.Audience))
	})
}

func TestAHostIsToldWhereARemovalIsNotInForce(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c := start(t, 3, config.Limits{})
		told := make(chan protocol.Message, 1)
		settings := as(c, "east-1", "host", token.Host)
		settings.OnNotice = func(m protocol.Message) {
			if m.Type == protocol.Ack {
				select {
				case told <- m:
				default:
				}
			}
		}
		host := must(relaytest.Join(t.Context(), settings))
		defer host.Close()
		check(t, c.Relays["east-3"].Close())
		check(t, host.Remove(t.Context(), "ada"))
		if notice := <-told; notice.Participant != "ada" || !slices.Contains(notice.Unreached, "east-3") || !slices.Equal(host.Unreached(), notice.Unreached) {
			t.Errorf("the host is told %+v, and %v", notice, host.Unreached())
		}
		c.Restart("east-3")
		relaytest.Await(t, "the removal to be everywhere", func() bool { return host.Remove(t.Context(), "ada") == nil && host.Unreached() == nil })
	})
}

func TestARelayThatStartsAloneAdmitsNobody(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c := start(t, 3, config.Limits{})
		must(c.Relays["east-1"].Moderation().Rule(t.Context(), relaytest.Meeting, &protocol.Message{Type: protocol.Remove, Participant: "ada"}))
		for _, relay := range c.Relays {
			check(t, relay.Close())
		}
		check(t, os.RemoveAll(must(c.Config.Relay("east-3")).DataDir))
		c.Restart("east-3")
		join := attendee(c, "")
		join.LastResort = true
		wantReason(t, c.Dial("east-3").Ask(join), protocol.Overloaded)
		c.Restart("east-1")
		c.Restart("east-2")
		wantBarredEverywhere(t, c, join, protocol.Removed)
	})
}

func TestEndingVoidsOldTokensAndFreesTheName(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c := twoRegions(t)
		old := attendee(c, "")
		host, viewer := watch(t, as(c, "east-1", "host", token.Host)), watch(t, as(c, "west-1", "bo", token.Audience))
		elsewhere := as(c, "west-1", "bo", token.Audience)
		elsewhere.Token = must(token.Issue(c.Config.Key, token.Claims{Meeting: "other", Subject: "bo", Role: token.Host, Expires: time.Now().Add(time.Hour)}))
		bystander := watch(t, elsewhere)
		check(t, host.Remove(t.Context(), "ada"))
		check(t, host.EndMeeting(t.Context()))
		wantEnd(t, host.Client, protocol.MeetingEnded)
		wantEnd(t, viewer.Client, protocol.MeetingEnded)
		wantBarredEverywhere(t, c, old, protocol.MeetingEnded)
		check(t, bystander.SetHand(t.Context(), true))

		old.Token = must(token.Issue(c.Config.Key, token.Claims{
			Meeting: relaytest.Meeting, Subject: "ada", Role: token.Audience, Issued: time.Now().Add(2 * time.Second), Expires: time.Now().Add(time.Hour),
		}))
		c.Dial("west-2").Must(old)
	})
}

func TestRulingWithoutAMajorityIsRefusedButActs(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c := start(t, 3, config.Limits{})
		host := c.Dial("east-1")
		host.Must(protocol.Message{Type: protocol.Join, Token: c.Token("host", token.Host), Offer: watching})
		ada, _ := attend(c)
		check(t, errors.Join(c.Relays["east-2"].Close(), c.Relays["east-3"].Close()))
		wantReason(t, host.Ask(protocol.Message{Type: protocol.Remove, Participant: "ada"}), protocol.NoQuorum)
		wantReason(t, ada.Expect(protocol.Closed), protocol.Removed)
	})
}

func TestFromRaisedHandToTheStageAndBack(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c := twoRegions(t)
		ctx, config := t.Context(), as(c, "west-2", "ada", token.Audience)
		config.Standby = true
		ada := speak(t, config)
		check(t, ada.SetHand(ctx, true))
		host := watch(t, as(c, "east-1", "host", token.Host))
		check(t, host.SetView(ctx, protocol.View{Stage: &protocol.Tile{Source: ada.ID, Layer: protocol.High}}))
		hands := func(want ...protocol.Hand) {
			t.Helper()
			relaytest.Await(t, "the hands", func() bool {
				listed, count := host.Hands()
				return slices.Equal(listed, want) && count == len(want)
			})
		}
		offStage := func() {
			t.Helper()
			relaytest.Await(t, "ada's camera to go", func() bool { return len(host.Sources()) == 0 })
			relaytest.Await(t, "a second with no frame", func() bool { return host.Behind(ada, protocol.High) > 30 })
		}
		hands(protocol.Hand{Participant: "ada"})
		offStage()
		if host.Frames.Load() > 0 {
			t.Error("the audience's media was forwarded")
		}
		wantRefused(t, ada.TakeFloor(ctx), protocol.Forbidden)

		check(t, host.SetRole(ctx, "ada", protocol.Speaker))
		host.Sees(t, ada, protocol.High)
		hands()
		check(t, ada.TakeFloor(ctx))

		check(t, host.Mute(ctx, "ada", protocol.Camera))
		offStage()
		check(t, host.Unmute(ctx, "ada", protocol.Camera))
		host.Sees(t, ada, protocol.High)

		check(t, host.Mute(ctx, "ada", protocol.Camera))
		check(t, c.Relays["west-2"].Close())
		relaytest.Await(t, "ada to move", func() bool { return ada.Relay().Name != "west-2" })
		offStage()
		if ada.Role() != protocol.Speaker || !ada.Muted(protocol.Camera) {
			t.Errorf("after a failover ada is %s, and muted: %v", ada.Role(), ada.Muted(protocol.Camera))
		}
		check(t, host.Unmute(ctx, "ada", protocol.Camera))
		host.Sees(t, ada, protocol.High)

		check(t, host.SetRole(ctx, "ada", protocol.Audience))
		offStage()
		wantRefused(t, host.SetRole(ctx, "ada", protocol.Host), protocol.BadRequest)
		check(t, errors.Join(host.Wrong(), ada.Err()))
	})
}

func TestRenewalChangesTheTokenForGood(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c := start(t, 3, config.Limits{})
		ada := watch(t, as(c, "east-1", "ada", token.Audience))
		wantRefused(t, ada.Renew(t.Context(), c.Token("bo", token.Host)), protocol.BadToken)
		wantRefused(t, ada.Mute(t.Context(), "bo", protocol.Microphone), protocol.Forbidden)
		check(t, ada.Renew(t.Context(), c.Token("ada", token.Host)))
		check(t, c.Relays["east-1"].Close())
		check(t, ada.Mute(t.Context(), "bo", protocol.Microphone))
	})
}
