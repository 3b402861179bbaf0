package event

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

// attend joins with no media, and follows the meeting's activity.
func (w *world) attend(relay, signed string) *client.Client {
	w.t.Helper()
	c, err := relaytest.Join(relaytest.Context(w.t), client.Config{Relays: []string{w.URL(relay)}, Token: signed, OnActivity: func(client.News) {}})
	w.ok(err)
	w.t.Cleanup(c.Close)
	return c
}

// endBeyondACut ends the meeting in the east, while the west is cut off.
func (w *world) endBeyondACut() {
	w.t.Helper()
	w.cut(west...)
	w.api("east-1", "DELETE ", "", http.StatusAccepted)
	time.Sleep(2 * time.Second)
}

func (w *world) heal() {
	w.cut()
	time.Sleep(11 * time.Second)
}

// answers checks the reply to a GET in both regions.
func (w *world) answers(path, want string) {
	w.t.Helper()
	for _, relay := range []string{"east-2", "west-2"} {
		if got := w.api(relay, "GET "+path, "", http.StatusOK); !strings.Contains(got, want) {
			w.t.Errorf("%s at %s is %s, and lacks %s", path, relay, got, want)
		}
	}
}

func TestRulingsBeyondACutBelongToTheirHostsMeeting(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.api("east-1", "PUT /event", `{}`, http.StatusNoContent)
		former := w.attend("west-1", w.Token("former", token.Host))
		w.endBeyondACut()
		next, hand := w.attend("east-1", w.Token("next", token.Host)), w.attend("east-1", w.Token("hand", token.Audience))
		w.ok(hand.SetHand(t.Context(), true))
		w.ok(next.Remove(t.Context(), "dan"))
		w.api("east-1", "DELETE /attendees/eve", "", http.StatusAccepted)
		w.ok(w.attend("east-2", w.Token("near", token.Host)).Remove(t.Context(), "fay"))
		w.isHeld(w.attend("west-2", w.Token("far", token.Host)).Remove(t.Context(), "gil"))

		w.isNotDone(former.GoLive(t.Context()))
		w.isNotDone(former.SetRole(t.Context(), "bob", protocol.Speaker))
		w.isHeld(former.Remove(t.Context(), "carol"))
		w.isNotDone(former.Readmit(t.Context(), "dan"))
		w.isNotDone(former.Readmit(t.Context(), "eve"))
		w.ok(former.LowerHand(t.Context(), ""))
		bob := w.attend("west-1", w.Token("bob", token.Audience))
		w.heal()
		if _, hands := next.Hands(); hands != 1 || bob.Role() != protocol.Audience {
			t.Errorf("%d hands are up, and bob has the role %s", hands, bob.Role())
		}
		for range 2 {
			w.answers("/backstage", "true")
			w.answers("/attendees/bob/role", "{}")
			for who, removed := range map[string]string{"carol": "false", "dan": "true", "eve": "true", "fay": "true", "gil": "false"} {
				w.answers("/attendees/"+who+"/removed", removed)
			}
			w.StartAll()
		}
	})
}

func TestANewTokenCarriesNoSessionThroughAnEnding(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		renewed, moved := w.attend("west-1", w.Token("ann", token.Audience)), w.attend("west-1", w.Token("bo", token.Audience))
		w.endBeyondACut()
		w.ok(renewed.Renew(t.Context(), w.Token("ann", token.Audience)))
		moved.Close()
		resumed := must(relaytest.Join(relaytest.Context(t), client.Config{Relays: []string{w.URL("west-2")}, Token: w.Token("bo", token.Audience), Resume: moved.ResumeToken()}))
		defer resumed.Close()
		w.heal()
		for name, c := range map[string]*client.Client{"renewed": renewed, "resumed": resumed} {
			if err := c.Err(); err == nil || !strings.Contains(err.Error(), string(protocol.MeetingEnded)) {
				t.Errorf("the session that was %s has the error %v", name, err)
			}
		}
	})
}

func TestAClientThatContinuesARehearsingSessionStaysBackstage(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		speaker := w.attend("east-1", w.Token("ann", token.Speaker))
		w.cut(west...)
		w.api("east-1", "PUT /backstage", "", http.StatusAccepted)
		relaytest.Await(t, "the rehearsal", speaker.Backstage)
		speaker.Close()
		s := w.Dial("west-1")
		ack := s.Must(protocol.Message{Type: protocol.GetICEServers, Token: w.Token("ann", token.Speaker), Resume: speaker.ResumeToken()})
		if ack.Backstage == 0 {
			t.Error("beyond the cut the session is live")
		}
	})
}
