package demo

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	"trunkline/internal/admin"
	"trunkline/internal/auth/token"
	"trunkline/internal/base/units"
	"trunkline/internal/config"
	"trunkline/internal/lab/fleet"
	"trunkline/internal/lab/report"
	"trunkline/internal/lab/scenario"
	"trunkline/web/console"
)

const (
	// A squeezed trunk has room for the demo's base layers, and not for its speaker's highest.
	squeezedTo  = 1500 * units.Kbps
	squeezedFor = 15 * time.Second
	// killedFor is long enough to look at the healed trees.
	killedFor = 8 * time.Second
	// relayPatience is beyond the time that a relay waits for the others.
	relayPatience = 2 * time.Second
)

// operator serves the console, with the API of whichever relay is up, and the faults that it may ask for.
type operator struct {
	*Site
	cluster *config.Cluster
}

func (o operator) register(mux *http.ServeMux) {
	console.Register(mux, true)
	mux.HandleFunc("GET "+admin.Prefix+"/", o.askRelay)
	mux.HandleFunc("GET /demo/run.json", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		w.Header().Set("Cache-Control", "no-store")
		_ = json.NewEncoder(w).Encode(o.status.Load()) // fails only when the reader has gone
	})
	sameOrigin := http.NewCrossOriginProtection()
	mux.Handle("POST /demo/kill", sameOrigin.Handler(o.inflict(o.kill)))
	mux.Handle("POST /demo/squeeze", sameOrigin.Handler(o.inflict(o.squeeze)))
}

// askRelay passes a request on with a read-only token. It sticks to one relay while that answers,
// since one that has just restarted does not reach the others yet.
func (o operator) askRelay(w http.ResponseWriter, r *http.Request) {
	bearer, err := token.IssueAdmin(o.cluster.Key, token.Read, time.Now().Add(time.Minute))
	for range o.cluster.Relays {
		turn := o.asked.Load()
		relay := o.cluster.Relays[int(turn)%len(o.cluster.Relays)]
		err = passOn(w, r, relay.HTTP.URL, bearer)
		if err == nil || r.Context().Err() != nil {
			return
		}
		o.asked.CompareAndSwap(turn, turn+1)
	}
	http.Error(w, fmt.Sprint("no relay answers: ", err), http.StatusBadGateway)
}

func passOn(w http.ResponseWriter, r *http.Request, relay, bearer string) error {
	request, err := http.NewRequestWithContext(r.Context(), http.MethodGet, relay+r.URL.RequestURI(), nil)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+bearer)
	response, err := (&http.Client{Timeout: relayPatience}).Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	w.Header().Set("Content-Type", response.Header.Get("Content-Type"))
	w.WriteHeader(response.StatusCode)
	_, _ = io.Copy(w, response.Body) // the page asks again
	return nil
}

// inflict starts the event that choose makes of a request's target. choose returns a refusal, or nothing.
func (o operator) inflict(choose func(target string) (scenario.Event, string)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		r.Body = http.MaxBytesReader(w, r.Body, maxFormBytes)
		event, refusal := choose(r.PostFormValue("target"))
		if refusal != "" {
			http.Error(w, refusal, http.StatusBadRequest)
			return
		}
		select {
		case o.faults <- event:
			w.WriteHeader(http.StatusNoContent)
		case <-time.After(relayPatience):
			http.Error(w, "The crowd is still joining.", http.StatusServiceUnavailable)
		}
	}
}

func (o operator) kill(name string) (scenario.Event, string) {
	relays := o.status.Load().Relays
	if !slices.ContainsFunc(relays, func(relay report.Relay) bool { return relay.Name == name && relay.State == string(fleet.Running) }) {
		return scenario.Event{}, "That relay is not running."
	}
	return crashOf(name), ""
}

func (o operator) squeeze(index string) (scenario.Event, string) {
	trunk, err := strconv.Atoi(index)
	if err != nil || trunk < 0 || trunk >= len(o.cluster.Layout.Trunks) {
		return scenario.Event{}, "There is no such trunk."
	}
	return scenario.Event{Kind: scenario.SetTrunk, Trunk: trunk, Lasts: squeezedFor, Set: scenario.ShapeChange{Capacity: new(squeezedTo)}}, ""
}
