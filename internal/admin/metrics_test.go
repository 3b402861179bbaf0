package admin_test

import (
	"encoding/json"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/goccy/go-yaml"

	"trunkline/client"
	"trunkline/internal/admin"
	"trunkline/internal/relay/relaytest"
)

// ownSeries counts a relay's series of this project's metrics.
func ownSeries(scraped string) int { return strings.Count(scraped, "\ntrunkline_") }

func (w *world) scrape(relay string) string {
	_, body := w.request(relay, "GET", "/metrics", w.admin)
	return body
}

func TestMetricsCountAttendeesWithoutGrowing(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, countAttendees)
}

func countAttendees(t *testing.T) {
	w := newWorld(t)
	// A trunk's capacity comes and goes with the machine's load.
	scrape := func() string {
		return regexp.MustCompile(`.*trunk_capacity.*\n`).ReplaceAllString(w.scrape("west-2"), "")
	}
	before := scrape()
	for i := range 4 {
		w.watch("west-2", fmt.Sprint("viewer-", i))
	}
	if _, err := relaytest.JoinOnce(t.Context(), client.Config{Relays: []string{w.URL("west-2")}, Token: "wrong", Slots: 1}); err == nil {
		t.Fatal("a wrong token was let in")
	}
	const own = `region="west",relay="west-2"} `
	for _, want := range []string{
		`trunkline_attendees{` + own + "5\n", `trunkline_slots_playing{layer="high",` + own + "5\n",
		`trunkline_slots_degraded{reason="source_unknown",` + own + "5\n", `trunkline_refusals_total{reason="bad_token",` + own + "1\n",
	} {
		relaytest.Await(t, want, func() bool { return strings.Contains(scrape(), want) })
	}
	if after := scrape(); ownSeries(after) != ownSeries(before) || strings.Contains(after, "viewer-") {
		t.Errorf("%d series became %d:\n%s", ownSeries(before), ownSeries(after), after)
	}
}

// expressions finds every "expr" in a dashboard or in alert rules.
func expressions(node any) (found []string) {
	switch node := node.(type) {
	case []any:
		for _, item := range node {
			found = append(found, expressions(item)...)
		}
	case map[string]any:
		for key, value := range node {
			if text, ok := value.(string); ok && key == "expr" {
				found = append(found, text)
			}
			found = append(found, expressions(value)...)
		}
	}
	return found
}

func TestDashboardAlertsAndDocsNameOnlyRealMetrics(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		w := newWorld(t)
		w.openOffice("hub")
		scraped := w.scrape("hub-1") + admin.LimitedTrunkMetrics()
		// All of these metrics, and none of PromQL's functions in use, start with one of three words.
		metric := regexp.MustCompile(`\b(trunkline|go|process)_\w+`)
		label := regexp.MustCompile(`(\w+)(=~?|!=)"`)
		for path, decode := range map[string]func([]byte, any) error{"grafana/dashboard.json": json.Unmarshal, "prometheus/alerts.yaml": yaml.Unmarshal} {
			var file any
			if err := decode(must(os.ReadFile("../../deploy/"+path)), &file); err != nil || len(expressions(file)) == 0 {
				t.Fatalf("%s has no expressions: %v", path, err)
			}
			for _, expression := range expressions(file) {
				names := metric.FindAllString(expression, -1)
				if len(names) == 0 && !strings.Contains(expression, "up{") {
					t.Errorf("%s: %s names no metric of a relay", path, expression)
				}
				for _, name := range names {
					if !strings.Contains(scraped, "# TYPE "+name+" ") {
						t.Errorf("%s: there is no metric %s", path, name)
					}
				}
				for _, match := range label.FindAllStringSubmatch(expression, -1) {
					if match[1] != "job" && !strings.Contains(scraped, match[1]+`="`) {
						t.Errorf("%s: there is no label %s", path, match[1])
					}
				}
			}
		}
		manual := string(must(os.ReadFile("../../docs/operations.md")))
		for _, match := range regexp.MustCompile(`# TYPE trunkline_(\w+)`).FindAllStringSubmatch(scraped, -1) {
			if !strings.Contains(manual, "`"+match[1]+"`") {
				t.Errorf("docs/operations.md lacks %s", match[1])
			}
		}
	})
}
