package admin_test

import (
	"encoding/json"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/lab/needs"
	"trunkline/internal/lab/ports"
	"trunkline/internal/relay/relaytest"
)

func program(t *testing.T, name string, args ...string) *exec.Cmd {
	_, err := exec.LookPath(name)
	needs.Program(t, err)
	return exec.CommandContext(t.Context(), name, args...)
}

func TestEachAlertFiresOnItsTroubleAndNotBefore(t *testing.T) {
	if output, err := program(t, "promtool", "test", "rules", "testdata/alerts_test.yaml").CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, output)
	}
}

// startPrometheus runs the example configuration against the world's relays, and returns a way to count a query's results.
func startPrometheus(t *testing.T, w *world) (count func(query string) int) {
	var targets []string
	for name := range w.Relays {
		targets = append(targets, strings.TrimPrefix(w.HTTP(name), "http://"))
	}
	local := strings.NewReplacer("scheme: https", "scheme: http", "scrape_interval: 10s", "scrape_interval: 1s",
		"rule_files:", "global: {evaluation_interval: 1s}\nrule_files:", "east-1.example.com, west-1.example.com", strings.Join(targets, ", "))
	files := map[string]string{
		"prometheus.yaml": local.Replace(string(must(os.ReadFile("../../deploy/prometheus/prometheus.yaml")))),
		"alerts.yaml":     string(must(os.ReadFile("../../deploy/prometheus/alerts.yaml"))),
		"trunkline.token": w.adminToken(token.Read, time.Hour) + "\n",
	}
	if strings.Contains(files["prometheus.yaml"], "example.com") {
		t.Fatal("the example's targets have changed, and were not replaced")
	}
	dir := t.TempDir()
	for name, text := range files {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	free := must(ports.Reserve(ports.Loopback))
	t.Cleanup(func() { _ = free.Release() })
	address := free.Clients.String()
	server := program(t, "prometheus", "--config.file=prometheus.yaml", "--storage.tsdb.path=data", "--web.listen-address="+address, "--log.level=warn")
	server.Dir, server.Stderr = dir, t.Output()
	if err := server.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Wait() }) // the test's context has killed it

	return func(query string) int {
		response, err := http.Get("http://" + address + "/api/v1/query?query=" + url.QueryEscape(query))
		if err != nil {
			return 0 // it is starting
		}
		defer response.Body.Close()
		var reply struct {
			Error string
			Data  struct{ Result []any }
		}
		if json.NewDecoder(response.Body).Decode(&reply) == nil && reply.Error != "" {
			t.Fatalf("%s: %s", query, reply.Error)
		}
		return len(reply.Data.Result)
	}
}

func TestARealPrometheusHasDataForTheDashboardAndRaisesAlerts(t *testing.T) {
	program(t, "prometheus")
	w := newWorld(t)
	count := startPrometheus(t, w)
	await := func(query string) { relaytest.Await(t, query, func() bool { return count(query) > 0 }) }
	await("sum(up) == 4")

	var dashboard any
	if err := json.Unmarshal(must(os.ReadFile("../../deploy/grafana/dashboard.json")), &dashboard); err != nil {
		t.Fatal(err)
	}
	for _, expression := range expressions(dashboard) {
		query := strings.NewReplacer("$region", "(east|west)", "$__rate_interval", "1m").Replace(expression)
		if strings.Contains(query, "trunk_capacity") { // loopback shows no limit
			count(query)
		} else {
			await(query)
		}
	}

	if err := w.Relays["east-1"].Close(); err != nil {
		t.Fatal(err)
	}
	await(`ALERTS{alertname="TrunklineRelayDown"}`)
	await(`ALERTS{alertname="TrunklineClusterIncomplete"}`)
	await(`ALERTS{alertname="TrunklineTrunkDown",region="hub",to="east"}`)
}
