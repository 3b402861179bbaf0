package event

import (
	"encoding/json"
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/admin"
	"trunkline/internal/auth/token"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

func (w *world) standingOf(signed string) protocol.Message {
	return w.Dial("west-2").Ask(protocol.Message{Type: protocol.GetICEServers, Token: signed})
}

func (w *world) generation() uint64 {
	var told admin.Generation
	w.ok(json.Unmarshal([]byte(w.api("east-1", "GET /generation", "", http.StatusOK)), &told))
	return told.Generation
}

// awaitEnd waits until a relay has closed a session for good.
func (w *world) awaitEnd(c *client.Client, want protocol.Reason) {
	w.t.Helper()
	relaytest.Await(w.t, "the session to end", func() bool { return c.Err() != nil })
	if refused, is := errors.AsType[*client.RefusedError](c.Err()); !is || refused.Reason != want {
		w.t.Errorf("the session has ended with %v, and not %s", c.Err(), want)
	}
}

func TestInvitationsOutlastRehearsalsThatNeverWentLive(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		expect := func(when string, want protocol.Reason, tokens ...string) {
			t.Helper()
			for i, signed := range tokens {
				if got := w.refusalOf("west-2", signed); got != want {
					t.Errorf("%s, token %d gets %q, and not %q", when, i, got, want)
				}
			}
		}
		former := w.Token("former", token.Audience)
		w.api("east-1", "DELETE ", "", http.StatusNoContent)
		w.api("east-1", "PUT /event", `{}`, http.StatusNoContent)
		host, dated, removed := w.Token("hana", token.Host), w.Token("gil", token.Audience), w.Token("rex", token.Audience)
		claims := token.Claims{Meeting: relaytest.Meeting, Subject: "ada", Role: token.Speaker, Expires: time.Now().Add(time.Hour)}
		claims.Generation = w.generation()
		claiming := must(token.Issue(w.Config.Key, claims))

		for _, by := range []string{"a host", "the API"} {
			hana, ada := w.attend("east-1", host), w.attend("west-1", claiming)
			resume := w.Attend("east-2", protocol.Message{Type: protocol.Join, Token: dated}).Expect(protocol.Answer).Resume
			if !w.standingOf(host).KeepsLinks {
				t.Error("the host is not told that links are kept")
			}
			if by == "a host" {
				w.ok(hana.Remove(t.Context(), "rex"))
				w.ok(hana.EndMeeting(t.Context()))
			} else {
				w.api("east-1", "DELETE ", "", http.StatusNoContent)
			}
			w.awaitEnd(ada, protocol.MeetingEnded)
			if got := w.Dial("west-3").Ask(protocol.Message{Type: protocol.GetICEServers, Token: dated, Resume: resume}); got.Reason != protocol.MeetingEnded {
				t.Errorf("a session of the rehearsal gets %+v", got)
			}
			expect("after a rehearsal that "+by+" ended", "", host, dated, claiming)
			expect("after a rehearsal that "+by+" ended", protocol.MeetingEnded, former, removed)
		}

		hana, gil := w.attend("east-1", host), w.attend("west-1", dated)
		w.ok(gil.Renew(t.Context(), dated))
		w.ok(hana.GoLive(t.Context()))
		w.Crash(gil.Relay().Name)
		w.ok(hana.GoBackstage(t.Context()))
		time.Sleep(5 * time.Second)
		w.ok(gil.Err())
		if w.standingOf(host).KeepsLinks {
			t.Error("in an interval, the host is told that links are kept")
		}
		w.ok(hana.EndMeeting(t.Context()))
		expect("after the event", protocol.MeetingEnded, host, dated, claiming)
		w.api("east-1", "DELETE ", "", http.StatusAccepted)
		expect("after one more ending", protocol.MeetingEnded, host, dated, claiming)
	})
}

func TestAnEventIsOverUntilItGoesLiveOrHasALaterStart(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		starts := func(after time.Duration) string {
			return `{"starts": "` + time.Now().Add(after).Format(time.RFC3339) + `"}`
		}
		for i, step := range []struct {
			request, body string
			over          bool
		}{
			{"PUT /event", starts(-time.Hour), false},
			{"DELETE ", "", false}, // a rehearsal
			{"DELETE /backstage", "", false},
			{"DELETE ", "", true},
			{"DELETE ", "", true}, // a host has looked in
			{"PUT /event", starts(-time.Minute), true},
			{"DELETE /backstage", "", false},
			{"DELETE ", "", true},
			{"PUT /event", starts(time.Hour), false},
			{"PUT /event", `{}`, false},
			{"DELETE /backstage", "", false},
			{"DELETE ", "", true},
			{"PUT /event", `{"open": true}`, false},
			{"DELETE ", "", false},
		} {
			w.api("east-1", step.request, step.body, http.StatusNoContent)
			time.Sleep(time.Second)
			if got := w.standingOf(w.Token("gil", token.Audience)); got.Over != step.over || got.Role == "" {
				t.Errorf("after step %d, %s %s, the audience is told %+v", i, step.request, step.body, got)
			}
		}
	})
}

func TestOnlyTheCrewJoinsAnEventThatIsOver(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		expect := func(when string, role token.Role, want protocol.Reason) {
			t.Helper()
			var got protocol.Reason
			c, err := relaytest.Join(relaytest.Context(t), client.Config{Relays: []string{w.URL("west-2")}, Token: w.Token("gil", role)})
			if refused, is := errors.AsType[*client.RefusedError](err); is {
				got = refused.Reason
			} else {
				w.ok(err)
				c.Close()
			}
			if got != want {
				t.Errorf("%s, a %s gets %q, and not %q", when, role, got, want)
			}
		}
		w.goLiveWithAnEvent()
		w.api("east-1", "DELETE ", "", http.StatusNoContent)
		time.Sleep(time.Second)
		for role, want := range map[token.Role]protocol.Reason{token.Audience: protocol.MeetingEnded, token.Guest: protocol.MeetingEnded, token.Captioner: "", token.Speaker: "", token.Host: ""} {
			expect("afterwards", role, want)
		}
		offer := must(rtc.NewOffer(must(rtc.NewIdentity()), rtc.Shape{VideoSlots: 1}))
		play := must(http.NewRequestWithContext(t.Context(), http.MethodPost, w.HTTP("west-2")+"/whep/"+relaytest.Meeting, strings.NewReader(offer.SDP)))
		play.Header = http.Header{"Content-Type": {"application/sdp"}, "Authorization": {"Bearer " + w.Token("player", token.Audience)}}
		if _, reply, _ := relaytest.Call(play); !strings.Contains(reply, "this event has ended") {
			t.Errorf("a player gets %.80s", reply)
		}
		w.partition(west...)
		w.api("east-1", "DELETE /backstage", "", http.StatusAccepted)
		expect("beyond a partition", token.Audience, "")
		w.heal()
		expect("once it is live again", token.Audience, "")
	})
}
