package admin_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"trunkline/internal/admin"
	"trunkline/internal/auth/token"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

func TestEachRulingHasAVersionThatAChangeMayDependOn(t *testing.T) {
	t.Parallel()
	for read, c := range map[string]struct{ do, done, undo, undone string }{
		"/removed":      {"DELETE ", `{"removed":true}`, "POST /readmit", `{"removed":false}`},
		"/role":         {"PUT /role/speaker", `{"role":"speaker"}`, "PUT /role/audience", `{"role":"audience"}`},
		"/muted/screen": {"PUT /muted/screen", `{"muted":true}`, "DELETE /muted/screen", `{"muted":false}`},
	} {
		relaytest.Run(t, read[1:], func(t *testing.T) {
			w := emptyWorld(t, 3)
			change := func(relay, request string, want int, headers ...string) string {
				t.Helper()
				method, path, _ := strings.Cut(request, " ")
				return w.change(w.HTTP(relay), method, boPath+path, want, headers...)
			}
			holds := func(etag, want string) {
				t.Helper()
				if got := strings.TrimSpace(w.call("east-3", "GET", boPath+read, http.StatusOK)); got != want || change("east-3", "GET "+read, http.StatusOK) != etag {
					t.Fatalf("it reads %s, not %s at version %s", got, want, etag)
				}
			}
			first := change("east-1", "GET "+read, http.StatusOK)
			second := change("east-1", c.do, http.StatusNoContent, "If-Match", first, admin.SequenceHeader, "app:1")
			holds(second, c.done)
			if change("east-2", c.do, http.StatusNoContent, "If-Match", first, admin.SequenceHeader, "app:1") != second {
				t.Error("a repeat has made another version")
			}
			if change("east-2", c.undo, http.StatusPreconditionFailed, "If-Match", first) != second {
				t.Error("a refusal lacks the present version")
			}
			holds(change("east-2", c.undo, http.StatusNoContent, "If-Match", "W/"+second), c.undone)
			change("east-1", c.do, http.StatusBadRequest, "If-Match", "yesterday")
			change("east-1", c.do, http.StatusBadRequest, admin.SequenceHeader, "7")
			change("east-1", c.do, http.StatusNoContent, "If-Match", "*")
		})
	}
}

func TestAChangeThatIsInForceButNotSavedSaysSo(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		w := emptyWorld(t, 3)
		_, _ = w.Relays["east-2"].Close(), w.Relays["east-3"].Close()
		if body := w.call("east-1", "DELETE", boPath, http.StatusServiceUnavailable); !strings.Contains(body, `"applied":true`) {
			t.Errorf("the reply is %s", body)
		}
		w.wantBoRemoved()
	})
}

// Each issuer's clock is as wrong as it may be, in the worse direction.
func TestAGenerationDecidesWhichMeetingATokenOpensWhateverItsDate(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		w := emptyWorld(t, 3)
		issue := func(generation uint64, ahead time.Duration) string {
			return must(token.Issue(w.Config.Key, token.Claims{
				Meeting: meeting, Subject: "bo", Role: token.Host, Expires: time.Now().Add(time.Hour), Issued: time.Now().Add(ahead), Generation: generation,
			}))
		}
		generation := func() uint64 { return get[admin.Generation](w, "east-2", meetingPath+"/generation").Generation }
		earlier, wrong := issue(generation(), time.Minute), issue(1<<60, 0)
		seen := w.change(w.HTTP("east-1"), "GET", meetingPath+"/generation", http.StatusOK)
		w.change(w.HTTP("east-1"), "DELETE", meetingPath, http.StatusNoContent, "If-Match", seen)
		later := issue(generation(), -time.Minute)
		w.change(w.HTTP("east-3"), "DELETE", meetingPath, http.StatusPreconditionFailed, "If-Match", seen)
		time.Sleep(time.Minute)
		for signed, want := range map[string]protocol.Reason{earlier: protocol.MeetingEnded, wrong: protocol.MeetingEnded, later: ""} {
			if reply := w.Dial("east-3").Ask(protocol.Message{Type: protocol.GetICEServers, Token: signed}); reply.Reason != want {
				t.Errorf("a token gets %q, not %q", reply.Reason, want)
			}
		}
	})
}
