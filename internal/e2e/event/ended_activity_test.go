package event

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/protocol"
)

func TestAnEndedMeetingsItemCanBeDeleted(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		id := w.ask(w.attend("west-1", w.Token("ann", token.Audience)), "rude")
		w.api("east-1", "DELETE ", "", http.StatusNoContent)
		deletion := func(id protocol.ItemID) string {
			return `{"type": "set_state", "state": "deleted", "target": "` + id.String() + `"}`
		}
		w.api("east-1", "POST /activity", deletion(id), http.StatusNoContent)
		w.api("west-2", "POST /activity", deletion(id), http.StatusNoContent)
		w.api("east-1", "POST /activity", deletion(id+1), http.StatusNotFound)
		if items := w.exported("east-2", "").Items; len(items) > 0 {
			t.Errorf("the export has %v", items)
		}
	})
}

func TestALatecomersLineDoesNotReplaceTheSpreadsheet(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.api("east-1", "PUT /event", `{}`, http.StatusNoContent)
		w.api("east-1", "DELETE /backstage", "", http.StatusNoContent)
		w.ask(w.attend("west-1", w.Token("ann", token.Audience)), "what about pay?")
		w.api("east-1", "DELETE ", "", http.StatusNoContent)
		time.Sleep(time.Second)
		w.ask(w.attend("west-1", w.Token("bo", token.Captioner)), "did I miss it?") // of the audience, but let in
		w.answers("/activity.csv", "what about pay?")
		w.answers("/activity.csv", "did I miss it?")
		w.api("east-1", "DELETE /backstage", "", http.StatusNoContent)
		if sheet := w.api("east-1", "GET /activity.csv", "", http.StatusOK); strings.Contains(sheet, "pay") || !strings.Contains(sheet, "?generation=1,") {
			t.Errorf("the next meeting's is %s", sheet)
		}
	})
}

func TestAMeetingWithOnlyRulesDoesNotReplaceTheExport(t *testing.T) {
	inWorld(t, func(_ *testing.T, w *world) {
		w.api("east-1", "PUT /event", `{}`, http.StatusNoContent)
		w.api("east-1", "DELETE /backstage", "", http.StatusNoContent)
		w.ask(w.attend("west-1", w.Token("ann", token.Audience)), "what about pay?")
		for range 2 {
			w.api("east-1", "DELETE ", "", http.StatusNoContent)
			w.api("east-1", "POST /activity", `{"type": "set_rules", "rules": {"named_only": true}}`, http.StatusNoContent)
			w.answers("/activity", "what about pay?")
			w.answers("/activity.csv", "what about pay?")
		}
		time.Sleep(time.Second)
		w.ask(w.attend("west-1", w.Token("bo", token.Captioner)), "did I miss it?") // of the audience, but let in
		w.answers("/activity.csv", "what about pay?")
	})
}
