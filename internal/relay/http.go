package relay

import (
	"log"
	"net/http"
	"slices"
	"strings"
	"time"

	"trunkline/internal/admin"
	"trunkline/internal/base/cluster"
	"trunkline/internal/base/inspect"
	members "trunkline/internal/membership/service"
	"trunkline/internal/signal/whip"
	"trunkline/internal/sys/logs"
	"trunkline/protocol"
	"trunkline/web"
	"trunkline/web/console"
)

const (
	// httpTimeout ends connections that neither send a request nor become a WebSocket.
	httpTimeout    = 10 * time.Second
	writeTimeout   = time.Minute
	maxHeaderBytes = 32 << 10
)

func (r *Relay) newServer() *http.Server {
	mux := http.NewServeMux()
	web.Site{
		Relays:         func() []string { return r.cluster.Load().ClientURLs() },
		Grows:          func() bool { return r.cluster.Load().Layout.Roster != 0 },
		FrameAncestors: func() []string { return r.cluster.Load().FrameAncestors },
	}.Register(mux)
	r.registerSignIn(mux)
	r.registerReplay(mux)
	r.registerChecks(mux)
	r.offices.Register(mux)
	mux.Handle("GET "+protocol.Path, r.signalling)
	mux.HandleFunc("POST /v1/standing", r.signalling.ServeStanding)
	whip.Register(mux, r.signalling, r.cluster.Load().Limits.MaxMessageBytes)
	r.registerMembers(mux)
	registerProbes(mux, r.unready)
	r.admin.Load().Register(mux)
	console.Register(mux, false)
	return r.serverFor(mux)
}

func (r *Relay) serverFor(mux *http.ServeMux) *http.Server {
	return admin.WatchConnections(&http.Server{
		Handler:           admin.RefuseUnclean(admin.RefuseMeetingsWhile(r.handedOver.Load, mux)),
		ReadHeaderTimeout: httpTimeout,
		ReadTimeout:       httpTimeout,
		WriteTimeout:      writeTimeout,
		ConnState:         newLobby(r.cluster.Load().Limits.MaxHandshakes).track,
		IdleTimeout:       httpTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		ErrorLog:          log.New(logs.Writer{Log: r.log, Message: "HTTP error"}, "", 0),
	})
}

// Ready reports whether the relay can take a join and save it.
func (r *Relay) Ready() bool { return r.unready() == "" }

// unready is empty for a relay that is ready. A full one is: it must stay reachable for its clients.
func (r *Relay) unready() string {
	switch reason, uncertified := r.signalling.Unfit(), r.uncertified(); {
	case r.whereabouts.Load().lost != "":
		return r.whereabouts.Load().lost
	case reason == protocol.Stranded:
		if fault := r.backbone.Load().Fault(); fault.Kind == inspect.Grey {
			return fault.String()
		} else if r.refilling() {
			return string(reason) + r.advice()
		}
		return string(reason)
	case reason != "":
		return string(reason)
	case r.stopping.Load():
		return string(protocol.Draining)
	case r.members.View().Stage != cluster.Active:
		return members.JoiningTrouble + r.advice()
	case logs.Full(r.log):
		return "its log cannot be written"
	case uncertified != nil:
		return uncertified.Error()
	case !isClosed(r.backbone.Load().Ready()):
		return "connecting to other relays"
	case !r.sessions.CanSave():
		return "most of the relays that save its sessions are out of reach, or their disks fail" + r.advice()
	}
	if why := r.stores.Unready(); why != "" {
		return why + r.advice()
	}
	r.damage.doubt.Store(false)
	return ""
}

// advice names some of the relays that a store may be waiting for.
func (r *Relay) advice() string {
	const named = 3
	var names []string
	reachable := r.backbone.Load().Reachable()
	for _, relay := range r.cluster.Load().Layout.Relays() {
		if !slices.ContainsFunc(reachable, func(other cluster.Relay) bool { return other.ID == relay.ID }) {
			names = append(names, relay.Name)
		}
	}
	if len(names) == 0 {
		return ""
	} else if len(names) > named {
		names = append(names[:named], "and more")
	}
	return ": start " + strings.Join(names, ", ") + ", or if they are gone for good run `trunkline recover`"
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}
