package main

import (
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"trunkline/internal/admin"
	"trunkline/internal/auth/token"
	"trunkline/internal/base/inspect"
	"trunkline/internal/config"
	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/report"
	"trunkline/internal/relay/relaytest"
)

func TestTheResultOfACheckOutlastsItsRelay(t *testing.T) {
	c := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 3})
	post := func(step, signed, way, rate string, want int) string {
		t.Helper()
		form := url.Values{"token": {signed}, "way": {way}, "rate_bps": {rate}}
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, c.HTTP("east-3")+"/v1/check/"+step, strings.NewReader(form.Encode()))
		request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		if response.StatusCode != want {
			t.Errorf("%s of %q at %q: got %s, %.80s", step, way, rate, response.Status, body)
		}
		return string(body)
	}
	ada := c.Token("ada", token.Audience)
	post("start", post("start", ada, "", "", http.StatusOK), "", "", http.StatusForbidden)
	post("download", ada+"x", "", "", http.StatusForbidden)
	post("result", ada, "pigeon", "1", http.StatusBadRequest)
	post("result", ada, "udp", "fast", http.StatusBadRequest)
	command(t, []string{"readiness", "--config", c.File()}, 0, "Nobody has tested")
	post("result", ada, "https", "1200000", http.StatusNoContent)

	if err := c.Relays["east-3"].Close(); err != nil {
		t.Fatal(err)
	}
	command(t, []string{"readiness", "--config", c.File()}, 0, "others in east", `"ada" has 1.2 Mbps`, "No answer came from east-3")
	command(t, []string{"readiness", "--config", c.File(), "--delete"}, 0)
	command(t, []string{"readiness", "--config", c.File()}, 0, "Nobody has tested")
}

func TestTwoMachinesLoadOneMeetingWithAToken(t *testing.T) {
	c := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 2}, relaytest.Region{Name: "west", Relays: 1})
	load := func(flags ...string) []string {
		bearer := strings.TrimSpace(command(t, append([]string{"token", "--config", c.File(), "--admin"}, flags...), 0))
		return []string{"load", "--url", c.HTTP("east-1"), "--token", bearer, "--meeting", "dry run/1", "--attendees", "3", "--senders", "2", "--tiles", "1", "--for", "3s"}
	}
	command(t, load("--read-only"), report.ExitVoid, "may only read")
	command(t, append(load(), "--region", "north"), report.ExitVoid, `no relay of a region "north"`)
	var machines sync.WaitGroup
	for region, relays := range map[string]int{"east": 2, "west": 1} {
		path, output := filepath.Join(t.TempDir(), "load.json"), new(strings.Builder)
		args := append(load(), "--region", region, "--report", path)
		machines.Go(func() {
			run(t.Context(), args, output, output) // a busy machine makes the run void
			var result struct {
				Attendees, Relays int
				Packets           int `json:"delivered_packets"`
			}
			text, _ := os.ReadFile(path)
			if err := json.Unmarshal(text, &result); err != nil || result.Attendees != 3 || result.Relays != relays || result.Packets == 0 {
				t.Errorf("got %+v, %v:\n%s", result, err, output)
			}
		})
	}
	machines.Wait()
	command(t, []string{"report", "--config", c.File(), "--meeting", "trunkline:load:dry run/1"}, 0, "People: 10.")
}

func TestALoadTestSendsNobodyToATiebreaker(t *testing.T) {
	ready := &inspect.Health{Ready: true}
	status := &admin.Status{Relays: []admin.Relay{
		{Region: "east", URL: "https://east-1.example.com", Health: ready},
		{Region: "north", URL: "https://north-1.example.com", Health: ready, Tiebreaker: true},
	}}
	_, urls, err := (&loadCommand{Attendees: 4, Senders: 2, Tiles: 1, For: time.Minute}).plan(status)
	if err != nil || len(urls) != 1 || !strings.Contains(urls[0], "east-1") {
		t.Errorf("it aims at %v, with %v", urls, err)
	}
}

func TestALoadTestEndsWithAPlainVerdict(t *testing.T) {
	thin := inspect.Line{Address: "192.0.2.1", Viewers: 60, Lowered: 60, Wanted: 165e6, Capacity: 20e6}
	for _, c := range []struct {
		void, broken bool
		share        float64
		line         inspect.Line
		want         string
		code         int
	}{
		{false, false, 1, inspect.Line{}, "READY: ", 0},
		{false, false, 0.9, inspect.Line{}, "NOT READY: viewers had the quality that they asked for only 90.0%", 1},
		{false, true, 1, inspect.Line{}, "NOT READY: a promise broke", 1},
		{true, true, 0.2, inspect.Line{}, "NO VERDICT: ", 2},
		{true, true, 0.2, thin, "NOT READY: the line of 192.0.2.1 is too thin: its 60 viewers want 165.0 Mbps, and it has room for 20.0.", 1},
	} {
		result := &report.Report{Valid: !c.void, Promises: audit.NewPromises()}
		result.AskedLayerShare = &c.share
		if c.broken {
			result.Promises[audit.Resume3s].Violate("late")
		}
		if got, code := loadVerdict(result, c.line); !strings.HasPrefix(got, c.want) || code != c.code {
			t.Errorf("got %q and %d, want %q and %d", got, code, c.want, c.code)
		}
	}
}
