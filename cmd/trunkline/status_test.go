package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"trunkline/internal/admin"
	"trunkline/internal/base/inspect"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
)

// The operator takes a way in away, and east-2 misses the reload, so that way is still open there.
func TestStatusTellsOfARelayThatStillTrustsWhatTheFileDoesNot(t *testing.T) {
	for name, change := range map[string]func(*config.File){
		"a retired key":    func(f *config.File) { f.Key, _, _ = strings.Cut(f.Key, " ") },
		"a removed issuer": func(f *config.File) { f.Issuers = nil },
	} {
		t.Run(name, func(t *testing.T) {
			c := relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 2})
			c.Amend(func(f *config.File) {
				f.Key += " " + config.NewKey()
				f.Issuers = []config.Issuer{{Issuer: "https://login.test", Audience: "video", JWKSURL: c.HTTP("east-1") + "/no-keys"}}
			})
			c.StartAll()
			status := func() (int, string) {
				var stdout, stderr strings.Builder
				return run(t.Context(), []string{"status", "--config", c.File()}, &stdout, &stderr), stdout.String()
			}
			relaytest.Await(t, "all to be well", func() bool { code, _ := status(); return code == 0 })

			c.Amend(change)
			if code, printed := status(); code == 0 {
				t.Errorf("before any reload, status exits 0:\n%s", printed)
			}
			if err := c.Relays["east-1"].Reload(c.Config); err != nil {
				t.Fatal(err)
			}
			if code, printed := status(); code == 0 {
				t.Errorf("status exits 0:\n%s", printed)
			}
			if err := c.Relays["east-2"].Reload(c.Config); err != nil {
				t.Fatal(err)
			}
			relaytest.Await(t, "all to be well again", func() bool { code, _ := status(); return code == 0 })
		})
	}
}

func TestStatusHasTheRisksThatAnOlderRelayLeavesOut(t *testing.T) {
	serve := func(status *admin.Status) string {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(status) }))
		t.Cleanup(server.Close)
		return server.URL
	}
	health := &inspect.Health{Digests: map[string]string{"limits": "1"}, Risks: []string{"one copy"}}
	newer := serve(&admin.Status{Coverage: admin.Coverage{AnsweredBy: "east-2"}, Relays: []admin.Relay{{Name: "east-2", Health: health}}})
	older := serve(&admin.Status{Coverage: admin.Coverage{AnsweredBy: "east-1"}, Relays: []admin.Relay{{Name: "east-2", URL: newer, Health: new(inspect.Health)}}})
	c := relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east"})
	command(t, []string{"status", "--config", c.File(), "--url", older}, exitFailed, "one copy")
}

// A relay that starts gives no answer, and then one with troubles, before all is well.
func TestStatusWaitsOutAStartAndPrintsOnlyTheLastAnswer(t *testing.T) {
	var asked atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		health := &inspect.Health{Ready: true}
		switch asked.Add(1) {
		case 1:
			w.WriteHeader(http.StatusBadGateway)
			return
		case 2:
			health.Risks = []string{"it is still fetching sessions"}
		}
		_ = json.NewEncoder(w).Encode(admin.Status{Coverage: admin.Coverage{AnsweredBy: "east-1"}, Relays: []admin.Relay{{Name: "east-1", Health: health}}})
	}))
	defer server.Close()
	status := []string{"status", "--url", server.URL, "--token", "any", "--wait"}

	var printed strings.Builder
	if code := run(t.Context(), append(status, "1m"), &printed, &printed); code != 0 || asked.Load() != 3 || strings.Contains(printed.String(), "TROUBLE") {
		t.Errorf("it exits %d after %d questions:\n%s", code, asked.Load(), &printed)
	}
	asked.Store(1)
	command(t, append(status, "1ns"), exitFailed, "TROUBLE: east-1: it is still fetching sessions")
}
