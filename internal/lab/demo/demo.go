// Package demo is a small run of the lab with the console, and a meeting on the same relays that
// anybody who reaches the site may enter.
package demo

import (
	"context"
	_ "embed"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"trunkline/internal/lab/runner"
	"trunkline/internal/lab/scenario"
	"trunkline/web/console"
)

// A relay crashes now and then, and the run lasts until the cluster is whole again.
const (
	firstCrash = 6 * time.Second
	crashEvery = 25 * time.Second
	downFor    = 5 * time.Second
	lastQuiet  = 4 * time.Second
)

//go:embed demo.yaml
var plan []byte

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
	// Name is a host name that it answers to, beside localhost and any address.
	Name string

	status atomic.Pointer[runner.Status]
	opened chan struct{}
	pages  http.Handler
	faults chan scenario.Event
	asked  atomic.Uint32 // counts through the relays, to the one that serves the API
}

// NewSite returns a site that shows a run which has yet to start.
func NewSite() *Site {
	site := &Site{ServeMux: http.NewServeMux(), opened: make(chan struct{}), faults: make(chan scenario.Event)}
	site.Show(&runner.Status{Phase: runner.Starting})
	site.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		select { // a link that is opened at once waits for the relays
		case <-site.opened:
			site.pages.ServeHTTP(w, r)
		case <-r.Context().Done():
		}
	})
	site.Handle("GET /status/", http.RedirectHandler(console.Path, http.StatusFound))
	return site
}

// ServeHTTP refuses other names. A site whose name has come to resolve to this machine is same-origin to a browser.
func (s *Site) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	host := (&url.URL{Host: r.Host}).Hostname()
	if _, err := netip.ParseAddr(host); err != nil && !strings.EqualFold(host, "localhost") && !strings.EqualFold(host, s.Name) {
		http.Error(w, "the demo answers only to an address, localhost, or the name in --listen", http.StatusMisdirectedRequest)
		return
	}
	s.ServeMux.ServeHTTP(w, r)
}

// Faults brings those that the console's buttons ask for, and those of Killed.
func (s *Site) Faults() <-chan scenario.Event { return s.faults }

// Killed enters a relay that somebody has killed from a shell as a crash, after which it is started again.
func (s *Site) Killed(ctx context.Context, relay string) {
	select {
	case s.faults <- crashOf(relay):
	case <-ctx.Done():
	}
}

func crashOf(relay string) scenario.Event {
	return scenario.Event{Kind: scenario.Crash, Victim: relay, Lasts: killedFor, Disk: scenario.KeptDisk}
}

// Show replaces what the page shows. The status must not be changed afterwards.
func (s *Site) Show(status *runner.Status) { s.status.Store(status) }
