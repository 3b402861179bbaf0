package main

import (
	"encoding/json"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"trunkline/internal/admin"
	"trunkline/internal/auth/token"
	"trunkline/internal/base/inspect"
	"trunkline/internal/config"
	"trunkline/internal/recording/recordingtest"
	"trunkline/internal/relay/relaytest"
)

func TestCaptionVisitsAsAProgram(t *testing.T) {
	visitsAsAProgram(t, token.Captioner, "caption", "--", "wc", "-c") // which keeps its output open, and says nothing
}

func TestIngestVisitsAsAProgram(t *testing.T) {
	feed := filepath.Join(t.TempDir(), "feed.mkv")
	recordingtest.FFmpeg(t, "-f lavfi -i color=blue:160x90:10:d=5 -c:v libx264 %s", feed)
	visitsAsAProgram(t, token.Speaker, "ingest", "--file", feed, "--loop")
}

func visitsAsAProgram(t *testing.T, role token.Role, name string, rest ...string) {
	c := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})
	bearer, err := token.IssueAdmin(c.Config.Key, token.Read, time.Now().Add(time.Hour))
	if err != nil {
		t.Fatal(err)
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	args := slices.Concat([]string{name, "--url", c.URL("east-1"), "--token", c.Token("bot", role)}, rest)
	running.Go(func() { run(t.Context(), args, t.Output(), t.Output()) })
	var ranking admin.Ranking
	relaytest.Await(t, "its visit", func() bool {
		response, err := callAPI(t.Context(), http.MethodGet, c.HTTP("east-1"), "/meetings/"+relaytest.Meeting+"/trouble", bearer, statusPatience)
		if err != nil {
			return false
		}
		defer response.Body.Close()
		return json.NewDecoder(response.Body).Decode(&ranking) == nil && len(ranking.People) > 0
	})
	if got := ranking.People[0].Role; got != inspect.Program {
		t.Errorf("its visit has the role %s", got)
	}
}
