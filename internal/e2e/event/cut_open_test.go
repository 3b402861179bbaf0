package event

import (
	"net/http"
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/lab/known"
	"trunkline/internal/relay/relaytest"
)

func openBug(t *testing.T, test func(*testing.T, *world)) {
	relaytest.Virtual(t, func(t *testing.T) {
		w := describe(t)
		w.StartAll()
		test(t, w)
	})
}

func TestARemovalHoldsBeyondACut(t *testing.T) {
	known.Bug(t, "bug-a-cut-off-relay-misses-a-hosts-decision", "is still in", func(t *testing.T) {
		openBug(t, func(t *testing.T, w *world) {
			ann := w.attend("west-1", w.Token("ann", token.Audience))
			w.cut(west...)
			w.api("east-1", "DELETE /attendees/ann", "", http.StatusAccepted)
			time.Sleep(time.Minute)
			if ann.Err() == nil {
				t.Error("she is still in")
			}
		})
	})
}

func TestADelayedRequestUndoesNoRulingOfTheLesserSide(t *testing.T) {
	known.Bug(t, "bug-delayed-request-undoes-a-ruling", `lacks "removed":true`, func(t *testing.T) {
		openBug(t, func(_ *testing.T, w *world) {
			w.cut(west...)
			w.api("west-1", "DELETE /attendees/bo", "", http.StatusAccepted)
			w.api("east-1", "POST /attendees/bo/readmit", "", http.StatusAccepted, "Trunkline-Sequence", "held-up:1")
			w.heal()
			w.answers("/attendees/bo/removed", `"removed":true`)
		})
	})
}

func TestAConfirmedVersionOutlastsARulingOfTheLesserSide(t *testing.T) {
	known.Bug(t, "bug-two-changes-on-one-version", `lacks "role":"speaker"`, func(t *testing.T) {
		openBug(t, func(_ *testing.T, w *world) {
			w.cut(west...)
			w.api("west-1", "PUT /attendees/bo/role/audience", "", http.StatusAccepted)
			w.api("east-1", "PUT /attendees/bo/role/speaker", "", http.StatusAccepted, "If-Match", `"0"`)
			w.heal()
			w.answers("/attendees/bo/role", `"role":"speaker"`)
		})
	})
}
