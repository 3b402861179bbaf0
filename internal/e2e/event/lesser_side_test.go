package event

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/base/cluster"
	"trunkline/internal/sys/memnet"
	"trunkline/protocol"
)

// partition is cut, and waits until every relay has seen that and the others have a leader.
func (w *world) partition(relays ...string) {
	w.cut(relays...)
	time.Sleep(cluster.NoticeWithin + 3*time.Second)
}

// notDone wants a change refused for want of voters, with no effect.
func (w *world) notDone(relay, what, body string, headers ...string) {
	w.t.Helper()
	if reply := w.api(relay, what, body, http.StatusServiceUnavailable, headers...); !strings.Contains(reply, "nothing was done") || strings.Contains(reply, `"applied"`) {
		w.t.Errorf("%s at %s gets %s", what, relay, reply)
	}
}

// isNotDone is notDone for a host.
func (w *world) isNotDone(err error) {
	w.t.Helper()
	if r := w.refusal(err); r.Reason != protocol.NoQuorum || r.Applied {
		w.t.Errorf("a host gets %v", err)
	}
}

func (w *world) held(relay, what string, headers ...string) {
	w.t.Helper()
	if reply := w.api(relay, what, "", http.StatusServiceUnavailable, headers...); !strings.Contains(reply, `"applied":true,"held":true`) {
		w.t.Errorf("%s at %s gets %s", what, relay, reply)
	}
}

// unconfirmed is for a partition that the relay has yet to see. It reports whether the change may be done.
func (w *world) unconfirmed(relay, what, body string, headers ...string) (unknown bool) {
	w.t.Helper()
	code, reply := w.try(relay, what, body, headers...)
	if code != http.StatusGatewayTimeout && (code != http.StatusServiceUnavailable || strings.Contains(reply, `"applied"`)) {
		w.t.Fatalf("%s at %s gets %d %s", what, relay, code, reply)
	}
	return code == http.StatusGatewayTimeout
}

func TestARemovedPersonWatchesOnBeyondAPartitionUntilItHeals(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		ann := w.attend("west-1", w.Token("ann", token.Audience))
		w.cut(west...)
		if reply := w.api("east-1", "DELETE /attendees/ann", "", http.StatusAccepted); !strings.Contains(reply, "west-1") {
			t.Errorf("the reply is %s", reply)
		}
		time.Sleep(time.Minute)
		w.ok(ann.Err())
		w.heal()
		if !refusedAs(ann.Err(), protocol.Removed) {
			t.Errorf("after the heal she has %v", ann.Err())
		}
	})
}

func TestADelayedRequestUndoesNoConfirmedRuling(t *testing.T) {
	inWorld(t, func(_ *testing.T, w *world) {
		w.cut(west...)
		w.held("west-1", "DELETE /attendees/bo")
		w.api("east-1", "POST /attendees/bo/readmit", "", http.StatusAccepted, "Trunkline-Sequence", "held-up:1")
		w.api("east-1", "DELETE /attendees/cy", "", http.StatusAccepted)
		w.notDone("west-1", "POST /attendees/cy/readmit", "", "Trunkline-Sequence", "held-up:2")
		w.heal()
		w.answers("/attendees/bo/removed", `"removed":false`)
		w.answers("/attendees/cy/removed", `"removed":true`)
	})
}

func TestAConfirmedVersionOutlastsARulingOfTheLesserSide(t *testing.T) {
	inWorld(t, func(_ *testing.T, w *world) {
		w.cut(west...)
		w.held("west-1", "PUT /attendees/bo/role/audience")
		w.api("east-1", "PUT /attendees/bo/role/speaker", "", http.StatusAccepted, "If-Match", `"0"`)
		w.heal()
		w.answers("/attendees/bo/role", `"role":"speaker"`)
	})
}

func TestALesserSideThatRestartsTogetherStillDecidesNothing(t *testing.T) {
	inWorld(t, func(_ *testing.T, w *world) {
		w.partition(west...)
		for _, name := range west {
			w.Crash(name)
		}
		for _, name := range west {
			w.Restart(name)
		}
		time.Sleep(20 * time.Second)
		w.notDone("west-1", "PUT /attendees/bo/role/speaker", "", "If-Match", `"0"`)
		w.api("east-1", "PUT /attendees/cy/role/speaker", "", http.StatusAccepted, "If-Match", `"0"`)
		w.heal()
		w.answers("/attendees/bo/role", "{}")
		w.answers("/attendees/cy/role", "speaker")
	})
}

func TestOfTwoChangesOnOneVersionTheRefusedIsNeverInForce(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.setTrunk(memnet.Path{Delay: 50 * time.Millisecond})
		time.Sleep(5 * time.Second)
		asked := map[string]protocol.Role{"east-1": protocol.Speaker, "west-1": protocol.Guest}
		type reply struct {
			code int
			role protocol.Role
		}
		replies, seen := make(chan reply, 2), map[protocol.Role]bool{}
		near, far := w.attend("east-1", w.Token("bo", token.Audience)), w.attend("west-1", w.Token("bo", token.Audience))
		for relay, role := range asked {
			go func() {
				code, _ := w.try(relay, "PUT /attendees/bo/role/"+string(role), "", "If-Match", `"0"`)
				replies <- reply{code, role}
			}()
		}
		for ; len(replies) < 2; time.Sleep(time.Millisecond) {
			seen[near.Role()], seen[far.Role()] = true, true
		}
		roles := map[int]protocol.Role{}
		for range 2 {
			got := <-replies
			roles[got.code] = got.role
		}
		if refused := roles[http.StatusPreconditionFailed]; refused == "" || seen[refused] || roles[http.StatusNoContent] == "" {
			t.Errorf("the replies are %v, and bo has had the roles %v", roles, seen)
		}
	})
}
