package admin_test

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
)

func TestAChangeOfActivityThatAStopCutsShortSaysWhetherItWasMade(t *testing.T) {
	for _, c := range []struct {
		name, method, body string
		applied            bool
	}{
		{"a post", "POST", `{"type": "post", "item": {"kind": "chat", "text": "hello"}}`, true},
		{"rules", "POST", `{"type": "set_rules", "rules": {"approval": true}}`, true},
		{"an erasure", "DELETE", "", true},
		{"a state that waits for its item", "POST", `{"type": "set_state", "target": "0000000000000001", "state": "deleted"}`, false},
	} {
		relaytest.Run(t, c.name, func(t *testing.T) {
			w := &world{t: t, Cluster: relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "west", Relays: 2})} // one of a pair stays in touch
			w.admin = w.adminToken(token.Admin, time.Hour)
			w.activity("GET", "", "", http.StatusOK)
			w.Crash("west-1")
			time.Sleep(5 * time.Second)
			last := w.Relays["west-2"]
			running, stop := context.WithTimeout(t.Context(), 2*time.Second)
			defer stop()
			go func() { _ = last.Run(running) }()
			if reply := w.activity(c.method, "", c.body, http.StatusServiceUnavailable); strings.Contains(reply, `"applied":true`) != c.applied || !strings.Contains(reply, "stopping") {
				t.Errorf("the reply is %s", reply)
			}
		})
		relaytest.Run(t, c.name+" out of touch", func(t *testing.T) {
			w := newTalkingWorld(t)
			w.activity("GET", "", "", http.StatusOK)
			for _, relay := range w.Config.Relays[:5] {
				w.Crash(relay.Name)
			}
			time.Sleep(5 * time.Second)
			if reply := w.activity(c.method, "", c.body, http.StatusServiceUnavailable); strings.Contains(reply, `"applied":true`) {
				t.Errorf("the reply is %s", reply)
			}
			if all := w.activity("GET", "", "", http.StatusOK); strings.Contains(all, "hello") || strings.Contains(all, "approval") {
				t.Errorf("the export is %s", all)
			}
		})
	}
}
