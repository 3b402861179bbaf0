package event

import (
	"net/http"
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/protocol"
)

func (w *world) refusalOf(relay, signed string) protocol.Reason {
	return w.Dial(relay).Ask(protocol.Message{Type: protocol.GetICEServers, Token: signed}).Reason
}

func TestASecondEndingOfAMeetingDoesNotEndTheNext(t *testing.T) {
	t.Parallel()
	for _, by := range []string{"a host", "If-Match"} {
		t.Run(by, func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *world) {
				former := w.attend("west-1", w.Token("former", token.Host))
				w.ask(former, "secret")
				w.endBeyondACut()
				next, unused := w.attend("east-1", w.Token("next", token.Host)), w.Token("late", token.Audience)
				w.ok(next.Vote(t.Context(), w.ask(next, "named"), 1))
				w.ask(next, "anonymous")
				w.ok(next.Remove(t.Context(), "heckler"))
				w.api("east-2", "PUT /backstage", "", http.StatusAccepted)
				w.held("west-2", "DELETE /attendees/bo")
				w.isNotDone(former.Readmit(t.Context(), "heckler"))
				if by == "a host" {
					w.isNotDone(former.EndMeeting(t.Context()))
				} else {
					w.notDone("west-2", "DELETE ", "", "If-Match", `"1"`)
					w.api("east-2", "DELETE ", "", http.StatusPreconditionFailed, "If-Match", `"1"`)
				}
				time.Sleep(2 * time.Second)
				far := w.attend("west-1", w.Token("far", token.Audience))
				outcome := w.askLater(far, "far")
				w.heal()
				w.ok(outcome())
				w.Crash(next.Relay().Name)
				time.Sleep(5 * time.Second)
				w.ok(next.Err())
				w.ok(far.Err())
				const want = "named[1]anonymous[0]far[0]"
				if near, far := listed(next.Items(protocol.Question)), listed(far.Items(protocol.Question)); near != want || far != want {
					t.Errorf("the lists have %s and %s", near, far)
				}
				w.answers("/attendees/heckler/removed", `"removed":true`)
				w.answers("/attendees/bo/removed", `"removed":false`)
				w.answers("/backstage", `"backstage":true`)
				if got := w.refusalOf("west-3", unused); got != "" {
					t.Errorf("a token from before the refused ending gets %q", got)
				}
				w.ok(next.EndMeeting(t.Context()))
				if time.Sleep(time.Second); far.Err() == nil {
					t.Error("the next meeting cannot be ended")
				}
			})
		})
	}
}

func TestAnEndingThatNamesNoMeetingEndsTheNextToo(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.endBeyondACut()
		next := w.attend("east-1", w.Token("next", token.Host))
		w.notDone("west-2", "DELETE ", "")
		w.heal()
		w.ok(next.Err())
		w.cut(west...)
		w.api("east-2", "DELETE ", "", http.StatusAccepted)
		if w.heal(); next.Err() == nil {
			t.Error("it goes on")
		}
	})
}

func TestTheNextMeetingsOwnEndingIsNoRepeatOfOneBeyondACut(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		former := w.attend("west-1", w.Token("former", token.Host))
		w.endBeyondACut()
		next := w.attend("east-1", w.Token("next", token.Host))
		w.isNotDone(former.EndMeeting(t.Context()))
		time.Sleep(2 * time.Second)
		far := w.attend("west-1", w.Token("far", token.Audience))
		w.ok(former.Err())
		w.ok(next.EndMeeting(t.Context()))
		if w.heal(); far.Err() == nil {
			t.Error("it goes on")
		}
	})
}
