package demo

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"trunkline/internal/lab/runner"
)

func TestCrashesFitTheDuration(t *testing.T) {
	for duration, crashes := range map[time.Duration]int{5 * time.Second: 0, 20 * time.Second: 1, 65 * time.Second: 3} {
		if s, err := Scenario(duration); err != nil || len(s.Events) != crashes || s.Duration != duration {
			t.Errorf("%v: got %+v, %v", duration, s, err)
		}
	}
}

func TestSiteServesThePageAndTheLatestStatus(t *testing.T) {
	site := NewSite()
	site.Show(&runner.Status{Attendees: 41})
	for path, want := range map[string]string{StatusPath: "status.js", StatusPath + "status.js": "now.json", StatusPath + "now.json": `"attendees":41`} {
		response := httptest.NewRecorder()
		site.ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil))
		if !strings.Contains(response.Body.String(), want) {
			t.Errorf("%s lacks %q: %s", path, want, response.Body)
		}
	}
}
