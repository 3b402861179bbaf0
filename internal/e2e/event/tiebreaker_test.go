package event

import (
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"trunkline/internal/admin"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/sys/memnet"
	"trunkline/protocol"
)

func withTiebreaker(t *testing.T, test func(*testing.T, *world)) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		w := &world{relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 3}, relaytest.Region{Name: "west", Relays: 3}, relaytest.Region{Name: "north", Relays: 1}), t}
		w.Amend(func(file *config.File) {
			file.Regions[2].Tiebreaker, file.Trunks = true, append(file.Trunks, config.Trunk{Between: [2]string{"north", "east"}})
		})
		w.startLed()
		time.Sleep(10 * time.Second)
		test(t, w)
	})
}

func (w *world) status(relay string) (status admin.Status) {
	w.t.Helper()
	request := must(http.NewRequestWithContext(w.t.Context(), http.MethodGet, w.HTTP(relay)+admin.Prefix+"/status", nil))
	request.Header.Set("Authorization", "Bearer "+must(token.IssueAdmin(w.Config.Key, token.Read, time.Now().Add(time.Hour))))
	_, body, err := relaytest.Call(request)
	w.ok(err)
	w.ok(json.Unmarshal([]byte(body), &status))
	return status
}

// setTrunk sets the path between all relays of the east and the west.
func (w *world) setTrunk(path memnet.Path) {
	for _, near := range []string{"east-1", "east-2", "east-3"} {
		for _, far := range west {
			a, b := must(w.Config.Relay(near)).Link.Listen.AddrPort, must(w.Config.Relay(far)).Link.Listen.AddrPort
			relaytest.Network(w.t).SetPath(a, b, path)
			relaytest.Network(w.t).SetPath(b, a, path)
		}
	}
}

func TestStatusNamesTheRegionWhoseLossWouldStopDecisions(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		time.Sleep(10 * time.Second)
		if status := w.status("west-1"); !strings.Contains(status.Table(), "the loss of east would stop") || len(status.Indispensable) != 1 || len(status.Troubles()) > 0 {
			t.Errorf("the status is\n%s", status.Table())
		}
	})
}

func TestStatusSaysWhichRelayIsATiebreaker(t *testing.T) {
	withTiebreaker(t, func(t *testing.T, w *world) {
		marked := slices.DeleteFunc(w.status("west-1").Relays, func(relay admin.Relay) bool { return !relay.Tiebreaker })
		if len(marked) != 1 || marked[0].Name != "north-1" {
			t.Errorf("the status marks %+v", marked)
		}
	})
}

func TestWithATiebreakerEitherRegionDecidesAlone(t *testing.T) {
	t.Parallel()
	for lost, left := range map[string]string{"east": "west-1", "west": "east-1"} {
		t.Run(lost, func(t *testing.T) {
			withTiebreaker(t, func(t *testing.T, w *world) {
				if named := w.status(left).Indispensable; len(named) > 0 {
					t.Errorf("the status names %v", named)
				}
				w.cut(lost+"-1", lost+"-2", lost+"-3")
				time.Sleep(6 * time.Second)
				w.api(left, "DELETE /attendees/bo", "", http.StatusAccepted)
				w.api(left, "POST /activity", `{"type": "post", "item": {"kind": "question", "text": "why"}}`, http.StatusOK)
			})
		})
	}
}

func TestATiebreakerTakesNoClientAndCarriesMediaOnlyAsTheLastResort(t *testing.T) {
	withTiebreaker(t, func(t *testing.T, w *world) {
		north := func(relay protocol.Relay) bool { return relay.Region == "north" }
		if hello := w.Dial("east-1").Hello; slices.ContainsFunc(hello.Relays, north) || len(hello.More) > 1 {
			t.Errorf("clients are told of %v and %v", hello.Relays, hello.More)
		}
		w.setTrunk(memnet.Path{Delay: 200 * time.Millisecond})
		time.Sleep(20 * time.Second)
		w.join("east-1", "bo", token.Speaker)
		viewer, sentOn := w.join("west-1", "viewer", token.Audience), w.join("north-1", "sent on", token.Audience)
		w.plays(viewer, sentOn)
		if trees := w.api("east-1", "GET ", "", http.StatusOK); north(sentOn.Relay()) || strings.Contains(trees, "north-1") {
			t.Errorf("a client is on %s, and the trees are %s", sentOn.Relay().Name, trees)
		}
		w.setTrunk(memnet.Path{Loss: 1})
		time.Sleep(6 * time.Second)
		w.api("west-1", "DELETE /attendees/cy", "", http.StatusNoContent)
		w.api("east-1", "POST /attendees/cy/readmit", "", http.StatusNoContent)
		w.plays(viewer)
	})
}
