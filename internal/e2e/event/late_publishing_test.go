package event

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/recording/replay"
	"trunkline/internal/relay/relaytest"
)

// The page gives up on a silent relay and asks another, so its first request can arrive at any time.
func TestAPublicationThatWasHeldUpUndoesNoHiding(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		host, viewer := w.Token("hana", token.Host), w.Token("eve", token.Audience)
		segment := w.record()
		w.ok(w.host.EndMeeting(t.Context()))
		time.Sleep(10 * time.Second)
		prepare := func(method string) func(relay string, want int) {
			var list struct{ Recordings []struct{ Version uint64 } }
			_, text := w.ask("west-1", host, "")
			w.ok(json.Unmarshal([]byte(text), &list))
			return func(relay string, want int) {
				t.Helper()
				url := fmt.Sprintf("%s%s/%s/published?version=%d", w.HTTP(relay), replay.Path, w.id, list.Recordings[0].Version)
				request := must(http.NewRequestWithContext(t.Context(), method, url, nil))
				request.Header.Set("Authorization", "Bearer "+host)
				if code, body, err := relaytest.Call(request); err != nil || code != want {
					t.Errorf("%s at %s gets %d, and not %d: %s %v", method, relay, code, want, body, err)
				}
			}
		}
		publish := prepare(http.MethodPut)
		publish("west-1", http.StatusOK)
		w.opens("once it is published", segment, true, viewer)
		prepare(http.MethodDelete)("west-1", http.StatusOK)
		publish("east-1", http.StatusConflict)
		w.opens("once it is hidden", segment, false, viewer)
	})
}
