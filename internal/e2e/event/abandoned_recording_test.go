package event

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/protocol"
)

func TestRecordersBeyondACutDoNotStopTheRecordingOfAFullMeeting(t *testing.T) {
	t.Parallel()
	for name, side := range map[string][]string{"half": {"east-1", "east-2", "east-3"}, "one relay": {"east-2"}} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(t *testing.T, world *world) {
				w := &taping{world: world}
				w.Attend("east-2", protocol.Message{Type: protocol.Join, Token: w.Token("ada", token.Host)}) // who does not move to the other side
				w.api("east-2", "PUT /recording", "", http.StatusNoContent)
				w.id = w.list("east-2").Recordings[0].ID
				ada := w.join("east-2", "bea", token.Speaker)
				time.Sleep(5 * time.Second)
				ada.Close()
				w.cut(side...)
				time.Sleep(330 * time.Second)
				w.cut()
				time.Sleep(10 * time.Second)
				if live := w.api("west-1", "GET /recording", "", http.StatusOK); !strings.Contains(live, w.id) {
					t.Fatalf("after the heal it says %s", live)
				}
				w.join("east-2", "cleo", token.Speaker)
				before := w.contents("west-1").Seconds
				time.Sleep(10 * time.Second)
				w.api("east-2", "DELETE /recording", "", http.StatusNoContent)
				time.Sleep(5 * time.Second)
				if got := w.contents("west-1"); got.State != "ready" || got.Seconds < before+10 {
					t.Errorf("it had %v s, and 10 s later the API has %+v", before, got.Listing)
				}
			})
		})
	}
}

func TestAnEmptyMeetingsRecordingStopsAfterARollingRestart(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		ada := w.join("east-2", "ada", token.Speaker)
		w.api("east-1", "PUT /recording", "", http.StatusNoContent)
		time.Sleep(5 * time.Second)
		w.ok(ada.Leave(t.Context()))
		left := time.Now()
		for _, relay := range slices.Backward(w.Config.Relays) {
			time.Sleep(10 * time.Second)
			w.Restart(relay.Name)
		}
		time.Sleep(time.Until(left.Add(310 * time.Second)))
		if list := w.api("west-1", "GET /recordings", "", http.StatusOK); !strings.Contains(list, `"ready"`) || !strings.Contains(list, `"audience":"hosts"`) {
			t.Errorf("it lists %s", list)
		}
	})
}
