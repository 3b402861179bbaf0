package event

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"trunkline/internal/signal/token"
)

// Each is changed beyond a cut that lasts until rulings are no longer pushed.
func TestNoAnswerAtAHealLacksWhatTheOtherSideAcknowledged(t *testing.T) {
	for path, want := range map[string]string{
		"/attendees/eve/removed": `"removed":true`, "/backstage": `"backstage":true`, "/activity": "why", "/event": "Results",
	} {
		t.Run(path, func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *world) {
				w.cut(west...)
				w.api("west-1", "DELETE ", "", http.StatusAccepted)
				w.api("west-1", "DELETE /attendees/eve", "", http.StatusAccepted)
				w.api("west-1", "PUT /event", `{"title": "Results"}`, http.StatusAccepted)
				w.ask(w.attend("west-1", w.Token("far", token.Audience)), "why")
				time.Sleep(70 * time.Second)
				w.cut()
				healed := 0
				for range 400 {
					time.Sleep(20 * time.Millisecond)
					probe := w.api("east-2", "GET /generation", "", http.StatusOK)
					if !strings.Contains(probe, `"unreached":[]`) {
						continue
					}
					healed++
					if got := w.api("east-2", "GET "+path, "", http.StatusOK); !strings.Contains(got, want) {
						t.Fatalf("it answers %s", got)
					}
				}
				if healed == 0 {
					t.Error("the cut does not heal")
				}
			})
		})
	}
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
