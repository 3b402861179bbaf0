package event

import (
	"net/http"
	"net/url"
	"os"
	"strings"
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

// Each is changed beyond a cut that lasts until rulings are no longer pushed.
func TestNoAnswerAtAHealLacksWhatTheOtherSideAcknowledged(t *testing.T) {
	t.Parallel()
	for path, want := range map[string]string{
		"/attendees/eve/removed": `"removed":true`, "/backstage": `"backstage":true`, "/activity": "why", "/event": "Results",
	} {
		t.Run(path, func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *world) {
				w.partition(west...)
				w.api("east-1", "DELETE ", "", http.StatusAccepted)
				w.api("east-1", "DELETE /attendees/eve", "", http.StatusAccepted)
				w.api("east-1", "PUT /event", `{"title": "Results"}`, http.StatusAccepted)
				w.api("east-1", "POST /activity", `{"type": "post", "item": {"kind": "question", "text": "why"}}`, http.StatusOK)
				w.notDone("west-1", "DELETE ", "")
				w.notDone("west-1", "POST /attendees/eve/readmit", "")
				w.notDone("west-1", "PUT /event", `{"title": "Other", "open": true}`)
				w.refusedActivity("west-1", `{"type": "post", "item": {"kind": "question", "text": "how"}}`)
				time.Sleep(70 * time.Second)
				w.cut()
				answered := 0
				for range 400 {
					time.Sleep(20 * time.Millisecond)
					code, got := w.try("west-2", "GET "+path, "")
					if code == http.StatusServiceUnavailable || path == "/activity" && !strings.Contains(got, `"unreached":[]`) {
						continue
					}
					answered++
					if !strings.Contains(got, want) {
						t.Fatalf("it answers %d %s", code, got)
					}
				}
				if answered == 0 {
					t.Error("the cut does not heal")
				}
			})
		})
	}
}

func TestNoExportAtAHealLacksACaptionFromBeyondThePartition(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.partition(west...)
		w.api("west-1", "POST /activity", `{"type": "post", "item": {"kind": "caption", "language": "en", "text": "far"}}`, http.StatusOK)
		time.Sleep(70 * time.Second)
		w.cut()
		complete := 0
		for range 400 {
			time.Sleep(20 * time.Millisecond)
			if all := w.exported("east-2", ""); len(all.Unreached) == 0 {
				if complete++; listed(all.Items) != "far[]" {
					t.Fatalf("it answers %+v", all)
				}
			}
		}
		if complete == 0 {
			t.Error("the partition does not heal")
		}
	})
}

func TestAnExportOfTheLastItemsHasTheRulesThatWereSetSince(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.ask(w.attend("west-1", w.Token("former", token.Audience)), "why")
		w.api("east-1", "DELETE ", "", http.StatusNoContent)
		w.api("east-1", "POST /activity", `{"type": "set_rules", "rules": {"approval": true}}`, http.StatusNoContent)
		if all := w.exported("west-1", ""); !all.Rules.Approval || len(all.Items) != 1 {
			t.Errorf("it has %+v", all)
		}
	})
}

func TestAReadMissesNothingThoughOneRelayIsAwayAndAnotherHasLostItsDisk(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.api("west-1", "DELETE /attendees/eve", "", http.StatusNoContent)
		w.api("west-1", "PUT /backstage", "", http.StatusNoContent)
		w.partition("west-1")
		w.ok(w.Relays["east-1"].Close())
		w.ok(os.RemoveAll(must(w.Config.Relay("east-1")).DataDir))
		w.Restart("east-1")
		time.Sleep(10 * time.Second)
		for _, path := range []string{"/attendees/eve/removed", "/backstage"} {
			w.api("west-1", "GET "+path, "", http.StatusServiceUnavailable)
			if got := w.api("east-1", "GET "+path, "", http.StatusOK); !strings.Contains(got, "true") {
				t.Errorf("%s is %s", path, got)
			}
		}
	})
}

func TestASpreadsheetWarnsIfOneRelayIsAwayAndAnotherHasLostItsDisk(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.cut("west-1", "west-2")
		time.Sleep(5 * time.Second)
		w.refusedActivity("west-1", `{"type": "post", "item": {"kind": "question", "text": "how"}}`)
		w.api("west-1", "POST /activity", `{"type": "post", "item": {"kind": "caption", "language": "en", "text": "why"}}`, http.StatusOK)
		w.ok(w.Relays["west-2"].Close())
		w.ok(os.RemoveAll(must(w.Config.Relay("west-2")).DataDir))
		w.cut("west-1")
		w.Restart("west-2")
		time.Sleep(10 * time.Second)
		if sheet := w.api("east-1", "GET /activity.csv", "", http.StatusOK); !strings.Contains(sheet, "why") && !strings.Contains(sheet, "unreached") {
			t.Error("it has neither the caption nor a warning")
		}
	})
}

func TestAnEndingThatIsRepeatedElsewhereDoesNotSplitItsMeeting(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		beyond  []string
		headers []string
	}{
		"after a failure": {west[:1], nil},
		"on one version":  {west, []string{"If-Match", `"1"`}},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *world) {
				w.ask(w.attend("east-1", w.Token("former", token.Audience)), "first")
				w.cut(c.beyond...)
				w.unconfirmed(c.beyond[0], "DELETE ", "", c.headers...)
				time.Sleep(6 * time.Second)
				w.notDone(c.beyond[0], "DELETE ", "", c.headers...)
				w.api("east-1", "POST /activity", `{"type": "post", "item": {"kind": "question", "text": "last"}}`, http.StatusOK)
				w.api("east-1", "DELETE ", "", http.StatusAccepted, c.headers...)
				w.heal()
				if all := w.exported("east-2", ""); listed(all.Items) != "first[0]last[0]" || len(all.Generations) != 1 {
					t.Errorf("the export has %q, of %v", listed(all.Items), all.Generations)
				}
			})
		})
	}
}

func TestARequestThatALostRelayMayHaveTakenIsNotCalledUndone(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		host := w.attend("west-1", w.Token("host", token.Host))
		time.Sleep(3 * time.Second)
		w.cut(west...) // which nobody has seen yet
		id, err := host.Post(w.within(time.Second), protocol.Item{Kind: protocol.Poll, Text: "Which?", Options: []string{"this", "that"}})
		w.ok(err)
		outcome := make(chan error)
		go func() { outcome <- host.SetState(t.Context(), id, protocol.ItemClosed) }()
		time.Sleep(300 * time.Millisecond)
		for _, name := range west {
			w.Crash(name)
		}
		if err := <-outcome; err == nil || !strings.Contains(err.Error(), "may or may not hold") {
			t.Errorf("it gets %v", err)
		}
	})
}

func TestAReadDoesNotWaitForARulingUnderAForgottenIssuer(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		const issuer = "former"
		w := describe(t)
		without := *w.Config
		w.Config.Issuers = []config.Issuer{{Issuer: issuer, Audience: "meetings", JWKSURL: w.HTTP("east-1") + "/no-keys"}}
		w.startLed()
		w.api("east-1", "DELETE /attendees/"+url.PathEscape(token.FullName(issuer, "eve")), "", http.StatusNoContent)
		w.answers("/attendees/eve/removed", `"removed":true`)
		w.Config = &without
		w.Restart("west-2")
		time.Sleep(10 * time.Second)
		w.api("west-2", "GET /attendees/eve/removed", "", http.StatusOK)
	})
}
