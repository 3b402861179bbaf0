package server_test

import (
	"net/http"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket/wsjson"

	"trunkline/internal/auth/token"
	"trunkline/internal/base/media"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

var (
	identity = must(rtc.NewIdentity())
	watching = must(rtc.NewOffer(identity, rtc.Shape{VideoSlots: 2})).SDP
	sending  = must(rtc.NewOffer(identity, rtc.Shape{Uplinks: []rtc.UplinkShape{{Codec: media.VP8, Layers: 3}}})).SDP
	camera   = []protocol.Publication{{MID: "0", Kind: protocol.Camera}}
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func start(t *testing.T, relays int, limits config.Limits) *relaytest.Cluster {
	return relaytest.Start(t, limits, relaytest.Region{Name: "east", Relays: relays})
}

func attendee(c *relaytest.Cluster, resume string) protocol.Message {
	return protocol.Message{Type: protocol.Join, Token: c.Token("ada", token.Audience), Offer: watching, Resume: resume}
}

// attend joins at east-1, and returns the connection and its resume token.
func attend(c *relaytest.Cluster) (*relaytest.Signal, string) {
	s := c.Attend("east-1", attendee(c, ""))
	return s, s.Expect(protocol.Answer).Resume
}

func view(version uint64) *protocol.View {
	return &protocol.View{Version: version, Tiles: []protocol.Tile{{Source: protocol.SourceID(version), Layer: protocol.Medium}}}
}

func setView(version uint64) protocol.Message {
	return protocol.Message{Type: protocol.SetView, View: view(version)}
}

func wantReason(t *testing.T, m protocol.Message, want protocol.Reason) {
	t.Helper()
	if m.Reason != want || m.Detail == "" {
		t.Errorf("got %s with %q (%s), want %q and its cause", m.Type, m.Reason, m.Detail, want)
	}
}

func wantView(t *testing.T, m protocol.Message, version uint64) {
	t.Helper()
	if !reflect.DeepEqual(m.View, view(version)) {
		t.Errorf("got view %+v, want version %d", m.View, version)
	}
}

func TestAcknowledgedViewSurvivesItsRelay(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c := start(t, 3, config.Limits{})
		first, resume := attend(c)
		first.Must(setView(7))
		first.Must(setView(7))
		wantReason(t, first.Ask(setView(6)), protocol.Superseded)
		if err := c.Relays["east-1"].Close(); err != nil {
			t.Fatal(err)
		}
		second := c.Dial(first.Hello.Relays[0].Name)
		wantView(t, second.Must(attendee(c, resume)), 7)
		wantView(t, second.Must(protocol.Message{Type: protocol.Recall}), 7)
	})
}

func TestResumeKeepsTheLaterViewAndFencesTheOldHome(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c := start(t, 3, config.Limits{})
		old, resume := attend(c)
		old.Must(setView(5))
		for _, step := range []struct {
			relay                 string
			restated, held, saved uint64
		}{{"east-2", 4, 5, 5}, {"east-3", 6, 5, 6}, {"east-3", 6, 6, 6}} {
			next, join := c.Dial(step.relay), attendee(c, resume)
			join.View = view(step.restated)
			wantView(t, next.Must(join), step.held)
			wantView(t, next.Must(protocol.Message{Type: protocol.Recall}), step.saved)
			wantReason(t, old.Expect(protocol.Closed), protocol.Superseded)
			old, resume = next, next.Expect(protocol.Answer).Resume
		}
	})
}

func TestAJoinThatIsReadAfterItsClientHasHungUpEndsNoSession(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c := start(t, 3, config.Limits{})
		for _, relay := range []string{"east-2", "east-3"} {
			_, resume := attend(c)
			late, live, join := c.Dial(relay), c.Dial("east-2"), attendee(c, resume)
			live.Must(join)
			join.ID = 1
			if err := wsjson.Write(t.Context(), late.Socket, join); err != nil {
				t.Fatal(err)
			}
			late.Expect(protocol.Answer) // so the relay has acted on it
			_ = late.Socket.CloseNow()
			live.Must(setView(7))
		}
	})
}

func TestLeftSessionStaysEnded(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c := start(t, 3, config.Limits{})
		s, resume := attend(c)
		s.Must(protocol.Message{Type: protocol.Leave})
		again := c.Dial("east-2")
		wantReason(t, again.Ask(attendee(c, resume)), protocol.Ended)
		wantReason(t, again.Expect(protocol.Closed), protocol.Ended)
	})
}

func TestSourceKeepsItsIDAndRaisesItsIncarnation(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c := start(t, 3, config.Limits{})
		join := protocol.Message{Type: protocol.Join, Token: c.Token("grace", token.Speaker), Offer: sending, Publish: camera}
		first := c.Dial("east-1")
		first.Must(join)
		answer := first.Expect(protocol.Answer)

		join.Resume, join.Publish = answer.Resume, nil
		second := c.Dial("east-2")
		before, after := answer.Publish[0], second.Must(join).Publish
		if len(after) != 1 || after[0].Source != before.Source || after[0].Incarnation <= before.Incarnation {
			t.Errorf("%+v resumed as %+v", before, after)
		}
		second.Must(protocol.Message{Type: protocol.TakeFloor})
		second.Must(protocol.Message{Type: protocol.Publish})
		wantReason(t, second.Ask(protocol.Message{Type: protocol.TakeFloor}), protocol.BadRequest)
	})
}

func TestWithoutAMajorityRequestsAreRefusedAndTheConnectionStays(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c := start(t, 3, config.Limits{})
		s, _ := attend(c)
		_, _ = c.Relays["east-2"].Close(), c.Relays["east-3"].Close()
		wantReason(t, s.Ask(setView(1)), protocol.NoQuorum)
		c.Restart("east-2")
		c.Restart("east-3")
		relaytest.Await(t, "a majority", c.Relays["east-2"].Ready)
		s.Must(setView(2))
	})
}

func TestExpiredTokenOnlyResumesItsHoldersSession(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c := start(t, 1, config.Limits{})
		_, resume := attend(c)
		expired := func(role token.Role, resume string) protocol.Message {
			join := attendee(c, resume)
			join.Token = must(token.Issue(c.Config.Key, token.Claims{
				Meeting: relaytest.Meeting, Subject: "ada", Role: role, Expires: time.Now().Add(-time.Hour),
			}))
			return join
		}
		s := c.Dial("east-1")
		wantReason(t, s.Ask(expired(token.Audience, "")), protocol.BadToken)
		wantReason(t, s.Ask(expired(token.Speaker, resume)), protocol.BadToken)
		s.Must(expired(token.Audience, resume))
	})
}

func TestBadJoinsAreRefusedWithTheirCause(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c := start(t, 1, config.Limits{MaxSlots: 2})
		_, resume := attend(c)
		speaker := c.Token("grace", token.Speaker)
		otherMeeting := must(token.Issue(c.Config.Key, token.Claims{Meeting: "board", Subject: "ada", Role: token.Audience, Expires: time.Now().Add(time.Hour)}))
		threeSlots := must(rtc.NewOffer(identity, rtc.Shape{VideoSlots: 3})).SDP
		for _, bad := range []struct {
			want   protocol.Reason
			change func(*protocol.Message)
		}{
			{protocol.BadToken, func(m *protocol.Message) { m.Token += "x" }},
			{protocol.BadToken, func(m *protocol.Message) { m.Resume = "nonsense" }},
			{protocol.BadToken, func(m *protocol.Message) { m.Token, m.Resume = otherMeeting, resume }},
			{protocol.Forbidden, func(m *protocol.Message) { m.Offer, m.Publish = sending, camera }},
			{protocol.BadRequest, func(m *protocol.Message) { m.Token, m.Publish = speaker, camera }},
			{protocol.BadRequest, func(m *protocol.Message) { m.Offer = "" }},
			{protocol.BadRequest, func(m *protocol.Message) { m.Offer = threeSlots }},
			{protocol.BadRequest, func(m *protocol.Message) { m.View = view(0) }},
			{protocol.BadRequest, func(m *protocol.Message) { m.Type = protocol.Recall }},
		} {
			join := attendee(c, "")
			bad.change(&join)
			wantReason(t, c.Dial("east-1").Ask(join), bad.want)
		}
	})
}

func TestDrainMovesClientsAndRefusesJoins(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c := start(t, 3, config.Limits{})
		wantStatus(t, c.HTTP("east-1")+"/readyz", http.StatusOK)
		s, resume := attend(c)
		drained := make(chan struct{})
		go func() {
			defer close(drained)
			c.Relays["east-1"].Drain()
		}()
		wantReason(t, s.Expect(protocol.Move), protocol.Draining)
		wantStatus(t, c.HTTP("east-1")+"/readyz", http.StatusServiceUnavailable)
		wantStatus(t, c.HTTP("east-1")+"/healthz", http.StatusOK)
		late := c.Dial("east-1")
		wantReason(t, late.Hello, protocol.Draining)
		wantReason(t, late.Ask(attendee(c, "")), protocol.Draining)
		c.Dial("east-2").Must(attendee(c, resume))
		<-drained
	})
}

func TestOnlyAClientThatAskedLingersAtADrain(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c := start(t, 4, config.Limits{})
		join := attendee(c, "")
		join.Linger = true
		lingering := c.Dial("east-1")
		lingering.Must(join)
		resume := lingering.Expect(protocol.Answer).Resume
		plain, plainResume := attend(c)
		go c.Relays["east-1"].Drain()
		lingering.Expect(protocol.Move)
		join = attendee(c, resume)
		join.Overlap = true
		next := c.Dial("east-2")
		next.Must(join)
		wantReason(t, lingering.Ask(protocol.Message{Type: protocol.SetView, View: &protocol.View{Version: 9}}), protocol.Superseded)
		next.Must(protocol.Message{Type: protocol.TakeOver, Marks: lingering.Must(protocol.Message{Type: protocol.HandOver}).Marks})
		wantReason(t, next.Ask(protocol.Message{Type: protocol.TakeOver, Marks: make([]protocol.Mark, 1600)}), protocol.BadRequest)
		c.Dial("east-2").Must(attendee(c, plainResume))
		wantReason(t, plain.Expect(protocol.Closed), protocol.Superseded)
	})
}

func wantStatus(t *testing.T, url string, want int) {
	t.Helper()
	response, err := http.Get(url)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if response.StatusCode != want {
		t.Errorf("%s: %s", url, response.Status)
	}
}

func TestStrandedRelayTakesOnlyALastResort(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c := start(t, 3, config.Limits{})
		s, _ := attend(c)
		free, _ := c.Silence("east-2"), c.Silence("east-3")
		wantReason(t, s.Expect(protocol.Move), protocol.Stranded)
		late, join := c.Dial("east-1"), attendee(c, "")
		wantReason(t, late.Ask(join), protocol.Stranded)
		join.LastResort = true
		wantReason(t, late.Ask(join), protocol.NoQuorum)
		if answer := late.Expect(protocol.Answer); !strings.Contains(answer.SDP, "a=ice-lite") {
			t.Errorf("answer: %q", answer.SDP)
		}
		free()
		c.Restart("east-2")
		s.Expect(protocol.Stay)
		if company := c.Dial("east-1").Hello.Company; company.Relays != 2 {
			t.Errorf("it has given up looking, and not recovered: %+v", company)
		}
	})
}

func TestAJoinNamesOnlySoManyGoneSources(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c := start(t, 1, config.Limits{})
		s, join := c.Dial("east-1"), attendee(c, "")
		join.Gone = make([]protocol.SourceID, protocol.MaxGone+1)
		wantReason(t, s.Ask(join), protocol.BadRequest)
		join.Gone = join.Gone[1:]
		c.Dial("east-1").Must(join)
	})
}
