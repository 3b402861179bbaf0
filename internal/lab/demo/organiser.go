package demo

import (
	"crypto/rand"
	"net/http"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/lab/fleet"
	"trunkline/internal/sys/mono"
)

// organise sends a new organiser to the page of a relay, once one runs. The demo has no provider, so they invite people by personal links.
func (o operator) organise(w http.ResponseWriter, r *http.Request) {
	signed, err := token.Bearer{Scope: token.Organise, Subject: "organiser-" + rand.Text(), Name: "Organiser"}.Issue(o.cluster.Key, time.Now().Add(ticketLife))
	for waits := err == nil; waits; waits = mono.Sleep(r.Context(), 100*time.Millisecond) {
		for _, shown := range o.status.Load().Relays {
			if relay, unknown := o.cluster.Relay(shown.Name); unknown == nil && shown.State == string(fleet.Running) {
				w.Header().Set("Cache-Control", "no-store")
				http.Redirect(w, r, relay.HTTP.URL+"/?organise#organiser="+signed, http.StatusFound)
				return
			}
		}
	}
	http.Error(w, "No relay is running.", http.StatusServiceUnavailable)
}
