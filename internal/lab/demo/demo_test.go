package demo

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/config"
	"trunkline/internal/lab/fleet"
	"trunkline/internal/lab/report"
	"trunkline/internal/lab/runner"
	"trunkline/internal/lab/scenario"
)

func TestCrashesFitTheDuration(t *testing.T) {
	for duration, crashes := range map[time.Duration]int{5 * time.Second: 0, 20 * time.Second: 1, 65 * time.Second: 3} {
		if s, err := Scenario(duration); err != nil || len(s.Events) != crashes || s.Duration != duration {
			t.Errorf("%v: got %+v, %v", duration, s, err)
		}
	}
}

func TestButtonsStartOnlyRealFaultsFromTheDemosOwnPage(t *testing.T) {
	site := NewSite()
	site.faults = make(chan scenario.Event, 10)
	site.Open(&config.Cluster{Layout: &cluster.Layout{Trunks: make([]cluster.Trunk, 1)}})
	site.Show(&runner.Status{Relays: []report.Relay{{Name: "up", State: string(fleet.Running)}, {Name: "down", State: string(fleet.Down)}}})
	for _, c := range []struct {
		path, from string
		want       int
	}{
		{"kill?target=up", "same-origin", http.StatusNoContent},
		{"squeeze?target=0", "same-origin", http.StatusNoContent},
		{"kill?target=up", "cross-site", http.StatusForbidden},
		{"kill?target=down", "same-origin", http.StatusBadRequest},
		{"kill?target=busiest", "same-origin", http.StatusBadRequest},
		{"squeeze?target=1", "same-origin", http.StatusBadRequest},
		{"squeeze?target=-1", "same-origin", http.StatusBadRequest},
	} {
		path, form, _ := strings.Cut(c.path, "?")
		request, response := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "http://localhost/demo/"+path, strings.NewReader(form)), httptest.NewRecorder()
		request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
		request.Header.Set("Sec-Fetch-Site", c.from)
		if site.ServeHTTP(response, request); response.Code != c.want {
			t.Errorf("%s from %s: %d %s", c.path, c.from, response.Code, response.Body)
		}
	}
	if len(site.faults) != 2 || (<-site.faults).Victim != "up" || (<-site.faults).Kind != scenario.SetTrunk {
		t.Error("the faults are not the two that were accepted")
	}
}
