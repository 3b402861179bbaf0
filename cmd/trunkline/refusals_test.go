package main

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"trunkline/internal/admin"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
)

func TestDrainGivesUpOnAJoinedRelayThatHangs(t *testing.T) {
	relaytest.Virtual(t, func(t *testing.T) {
		c := relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})
		status := admin.Status{Relays: make([]admin.Relay, 1)}
		status.AnsweredBy, status.Relays[0].Name = "east-1", "joined"
		status.Relays[0].URL = relaytest.Serve(t, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { time.Sleep(10 * time.Minute) }))
		door := relaytest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(status) }))
		command(t, []string{"drain", "--config", c.File(), "--url", door, "--name", "joined"}, exitFailed, "joined does not answer")
	})
}

func TestOfficeAddRefusesANameThatTheFileWouldRefuse(t *testing.T) {
	c, out := relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1}), filepath.Join(t.TempDir(), "credential")
	command(t, []string{"office", "add", "--config", c.File(), "--name", "New York", "--region", "east", "--out", out}, exitBadInput, "is not a name")
	if _, err := os.Stat(out); err == nil {
		t.Error("it has written a credential")
	}
}
