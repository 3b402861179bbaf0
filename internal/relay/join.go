package relay

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"

	"trunkline/internal/admin"
	"trunkline/internal/base/cluster"
	"trunkline/internal/config"
	"trunkline/internal/membership"
	members "trunkline/internal/membership/service"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/schedule"
)

// Joiner is a relay that no cluster file lists.
type Joiner struct {
	// Entry need have only what the file's defaults do not give.
	Entry  config.Relay
	Region string
	// URLs lead to the cluster. Those of the file's relays are tried too.
	URLs []string
	// Founders are membership.Config's.
	Founders []string
	// File may be nil. The cluster then gives its settings, and Keys are needed.
	File *config.Cluster
	Keys []cluster.Key
}

// BadJoiner is an error in what a Joiner says.
type BadJoiner struct{ error }

// Join waits until the cluster has admitted a relay, or ctx ends, and then starts it. Meanwhile it answers health checks.
func Join(ctx context.Context, host schedule.Host, j Joiner, log *slog.Logger) (*Relay, error) {
	r := newRelay(j.Entry.Name, log)
	r.joiner = &j
	self, err := r.admit(ctx, host)
	if errors.Is(err, members.ErrRefused) {
		err = BadJoiner{err}
	}
	if err != nil {
		return nil, r.giveUp(err)
	}
	return r.start(host, self)
}

func (r *Relay) admit(ctx context.Context, host schedule.Host) (config.Relay, error) {
	j, c := r.joiner, r.joiner.File
	if c == nil {
		source, err := members.Client{Key: j.Keys[0], URLs: j.URLs}.Settings(ctx, j.sponsors(), r.log)
		if err == nil {
			c, err = source.Load(j.Keys)
		}
		if err != nil {
			return config.Relay{}, err
		}
	}
	self, err := c.Unlisted(j.Entry)
	if err != nil {
		return self, BadJoiner{err}
	}
	if err := self.CheckNames(); err != nil && (c.IsOnANetwork() || (members.Client{URLs: j.URLs}).IsOnANetwork(ctx)) {
		return self, BadJoiner{err}
	}
	r.member = membership.Member{Name: self.Name, Region: j.Region, Zone: self.Zone, Link: self.Link.Advertise.String(), URL: self.HTTP.URL}
	if err := membership.CheckApplicant(c.Declared(), r.member); err != nil {
		return self, BadJoiner{err}
	}
	if err := r.openDisk(ctx, host, c, self); err != nil {
		return self, err
	}
	admitted, unsure := r.isStillAdmitted(ctx)
	if admitted && !unsure {
		return self, nil
	}
	stop, err := r.serveWhileJoining(host)
	if err != nil {
		return self, err
	}
	defer stop()
	if unsure && !mono.Sleep(ctx, members.FoundAfter) {
		return self, ctx.Err()
	}
	return self, r.members.Join(ctx, r.clusterAt(c.URLs()))
}

// isStillAdmitted goes by the disk, unless a cluster that has gone on without this relay says otherwise at once.
// It is unsure if no member answers, and it knows none in some region. Such a cluster may be there, and only that can make itself known.
func (r *Relay) isStillAdmitted(ctx context.Context) (is, unsure bool) {
	if !r.members.View().Admitted {
		return false, false
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), rejoinEvery)
	defer cancel()
	err := r.members.Apply(ctx, r.clusterAt(nil)) // all may be down
	view, file := r.members.View(), r.cluster.Load().Declared()
	deserted := func(region cluster.Region) bool {
		return !slices.ContainsFunc(view.Roster.Members, func(m membership.Member) bool { return m.Region == region.Name && m.Stage < cluster.Left })
	}
	return view.Admitted, err != nil && len(file.Relays()) == 0 && slices.ContainsFunc(file.Regions, deserted)
}

// clusterAt is a client for some relays, and for the addresses at which this one joined.
func (r *Relay) clusterAt(urls []string) members.Client {
	if r.joiner != nil {
		urls = slices.Concat(r.joiner.URLs, urls)
	}
	return members.Client{Key: r.cluster.Load().Key, URLs: urls}
}

// serveWhileJoining also lets founders find each other.
func (r *Relay) serveWhileJoining(host schedule.Host) (stop func(), err error) {
	mux := http.NewServeMux()
	r.registerMembers(mux)
	admin.RegisterWhileJoining(mux, admin.Config{Cluster: r.cluster.Load, Name: r.name, Members: r.members})
	registerProbes(mux, r.members.Joining)
	mux.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) { // 404 would say that a recording or a session has gone
		http.Error(w, "this relay has yet to join its cluster", http.StatusServiceUnavailable)
	})
	return r.serveWhileWaiting(host, mux)
}

func (r *Relay) serveWhileWaiting(host schedule.Host, mux *http.ServeMux) (stop func(), err error) {
	self := r.self
	listener, err := host.Listen(self.HTTP.Listen.AddrPort)
	if err != nil {
		return nil, err
	}
	if self.HTTP.TLS.On() {
		if err := r.listenSecurely(self, listener); err != nil {
			return nil, errors.Join(err, listener.Close())
		}
		listener = r.secure.Listener
	}
	server, served := r.serverFor(mux), new(sync.WaitGroup)
	served.Go(func() { _ = server.Serve(listener) }) // the relay's own server follows
	return func() {
		_ = server.Close() // it fails only on a listener that is closed
		served.Wait()
	}, nil
}

func (r *Relay) registerMembers(mux *http.ServeMux) {
	mux.Handle("POST "+members.Path, r.members.Sponsor(r.cluster.Load, r.joiner == nil || r.joiner.File != nil, r.canRefill))
}

func registerProbes(mux *http.ServeMux, unready func() string) {
	// Load balancers ask with any method: HAProxy's default is OPTIONS.
	mux.HandleFunc("/healthz", func(w http.ResponseWriter, _ *http.Request) { _, _ = fmt.Fprintln(w, "ok") })
	mux.HandleFunc("/readyz", func(w http.ResponseWriter, _ *http.Request) {
		if why := unready(); why != "" {
			http.Error(w, why, http.StatusServiceUnavailable)
			return
		}
		_, _ = fmt.Fprintln(w, "ready")
	})
}
