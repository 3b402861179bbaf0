// Package demo is a small run of the lab with a live page, and a meeting on the same relays that
// anybody who reaches the site may enter.
package demo

import (
	"embed"
	"encoding/json"
	"net/http"
	"sync/atomic"
	"time"

	"trunkline/internal/lab/runner"
	"trunkline/internal/lab/scenario"
)

// StatusPath is where the live page is served.
const StatusPath = "/status/"

// A relay crashes now and then, and the run lasts until the cluster is whole again.
const (
	firstCrash = 6 * time.Second
	crashEvery = 25 * time.Second
	downFor    = 5 * time.Second
	lastQuiet  = 4 * time.Second
)

//go:embed demo.yaml
var plan []byte

//go:embed status
var pages embed.FS

// Scenario returns the demo's scenario for a run of this length.
func Scenario(duration time.Duration) (*scenario.Scenario, error) {
	s, err := scenario.Parse("demo.yaml", plan)
	if err != nil {
		return nil, err
	}
	s.Duration = duration
	victims := []string{scenario.BusiestTransit, scenario.SpeakerHome, scenario.Busiest}
	for at := firstCrash; at+downFor+lastQuiet <= duration; at += crashEvery {
		s.Events = append(s.Events, scenario.Event{
			Kind: scenario.Crash, At: at, Lasts: downFor, Victim: victims[len(s.Events)%len(victims)], Disk: scenario.KeptDisk,
		})
	}
	return s, nil
}

// Site is the demo's web site.
type Site struct {
	*http.ServeMux
	status  atomic.Pointer[runner.Status]
	opened  chan struct{}
	meeting http.Handler
}

// NewSite returns a site that shows a run which has yet to start.
func NewSite() *Site {
	site := &Site{ServeMux: http.NewServeMux(), opened: make(chan struct{})}
	site.Show(&runner.Status{Phase: runner.Starting})
	site.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		select { // a link that is opened at once waits for the relays
		case <-site.opened:
			site.meeting.ServeHTTP(w, r)
		case <-r.Context().Done():
		}
	})
	site.Handle("GET "+StatusPath, http.FileServerFS(pages))
	site.HandleFunc("GET "+StatusPath+"now.json", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		w.Header().Set("Cache-Control", "no-store")
		_ = json.NewEncoder(w).Encode(site.status.Load()) // fails only when the reader has gone
	})
	return site
}

// Show replaces what the page shows. The status must not be changed afterwards.
func (s *Site) Show(status *runner.Status) { s.status.Store(status) }
