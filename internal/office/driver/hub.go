package driver

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"log/slog"
	"net/http"
	"net/netip"
	"slices"
	"strings"

	"github.com/coder/websocket"

	"trunkline/internal/backbone"
	"trunkline/internal/base/cluster"
	"trunkline/internal/base/inspect"
	"trunkline/internal/base/media"
	"trunkline/internal/config"
	"trunkline/internal/edge/shard"
	"trunkline/internal/feed"
	"trunkline/internal/office"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/schedule"
	"trunkline/internal/sys/udp"
)

// HubConfig is the parts of a relay that its Hub needs.
type HubConfig struct {
	Name     string
	Cluster  func() *config.Cluster
	Loop     *schedule.Loop // of the backbone, the media port and signalling
	Backbone *backbone.Backbone
	Shards   *shard.Pool
	Lines    office.Lines
	// Use, if set, is told with +1 when offices begin to be fed a meeting, whose pin the relay must then know, and with -1 when they cease.
	Use func(meeting string, change int)
	Log *slog.Logger
}

// Hub serves a relay's offices.
type Hub struct {
	task
	// Logic is for signalling, whose goroutine it shares.
	Logic   *office.Hub
	config  HubConfig
	cluster *config.Cluster // as Logic has it
	running context.Context //nolint:containedctx // it ends the WebSockets, which the HTTP server does not
	cancel  func()
}

// NewHub returns one that does nothing until Start.
func NewHub(config HubConfig) *Hub {
	h := &Hub{config: config}
	h.running, h.cancel = context.WithCancel(context.Background())
	tap := func(handle func(mono.Time, feed.Event)) func(feed.Request) {
		opened := config.Backbone.Tap(func(events []feed.Event) {
			now := mono.Now()
			for _, event := range events {
				handle(now, event)
			}
		})
		return func(request feed.Request) { opened.Send(request) }
	}
	h.Logic = office.NewHub(office.HubConfig{
		Name: config.Name, Random: newRandom(), Lines: config.Lines, Log: config.Log,
		Feed:  h.counting(tap(func(now mono.Time, event feed.Event) { h.Logic.HandleFeed(now, event) })),
		Count: tap(func(_ mono.Time, event feed.Event) { h.Logic.HandleCount(event) }),
		Await: func(ctx context.Context, start func(func(inspect.Reception))) (inspect.Reception, error) {
			return await(ctx, &h.task, func(_ mono.Time, done func(inspect.Reception)) { start(done) })
		},
	})
	h.machine, h.loop, h.writer = h.Logic, config.Loop, udp.NewWriter()
	return h
}

// counting keeps HubConfig.Use in step with a tap's requests.
func (h *Hub) counting(send func(feed.Request)) func(feed.Request) {
	fed := map[string]bool{}
	return func(request feed.Request) {
		defer send(request) // after the scene is known, or known to be unknown
		watch, is := request.(feed.Watch)
		if !is || h.config.Use == nil || fed[watch.Meeting] == watch.Open() {
			return
		}
		meeting, _ := media.MeetingOf(watch.Meeting)
		if watch.Open() {
			fed[watch.Meeting] = true
			h.config.Use(meeting, +1)
		} else {
			delete(fed, watch.Meeting)
			h.config.Use(meeting, -1)
		}
	}
}

// await runs start on the loop. A loop that has stopped runs nothing, so ctx must end.
func await[T any](ctx context.Context, on *task, start func(now mono.Time, done func(T))) (result T, err error) {
	results := make(chan T, 1)
	on.post(func(now mono.Time) { start(now, func(result T) { results <- result }) })
	select {
	case result = <-results:
		return result, nil
	case <-ctx.Done():
		return result, ctx.Err()
	}
}

// Start comes after signalling's, so that what a turn of that has asked for leaves in the same turn.
func (h *Hub) Start() {
	h.listen(h.config.Shards)
	h.remove = h.loop.Add(schedule.Task{Run: func(now mono.Time) mono.Time {
		if c := h.config.Cluster(); c != h.cluster {
			h.cluster = c
			h.Logic.Reload(now, c.Keys(), c.Offices)
		}
		return h.run(now)
	}})
}

// Close ends every link. It follows Start.
func (h *Hub) Close() {
	h.stop()
	h.cancel()
}

// Inspect is the Hub's. It returns nothing once ctx has ended.
func (h *Hub) Inspect(ctx context.Context) []inspect.Office {
	offices, _ := await(ctx, &h.task, func(now mono.Time, done func([]inspect.Office)) { done(h.Logic.Inspect(now)) })
	return offices
}

// Register adds the paths that boxes dial.
func (h *Hub) Register(mux *http.ServeMux) {
	mux.HandleFunc("GET "+office.RosterPath, h.authorised(serveRoster))
	mux.HandleFunc("GET "+office.LinkPath, h.authorised(h.serveLink))
}

func (h *Hub) authorised(serve func(http.ResponseWriter, *http.Request, *config.Cluster, cluster.Office)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		c, digest := h.config.Cluster(), sha256.Sum256([]byte(strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")))
		i := slices.IndexFunc(c.Offices, func(listed cluster.Office) bool { return listed.Digest == digest })
		if i < 0 {
			w.Header().Set("WWW-Authenticate", "Bearer")
			http.Error(w, ErrRefused.Error(), http.StatusUnauthorized)
			return
		}
		serve(w, r, c, c.Offices[i])
	}
}

func serveRoster(w http.ResponseWriter, _ *http.Request, c *config.Cluster, asker cluster.Office) {
	roster := office.RosterOf(c.Layout, c.Keys(), asker)
	for i := range roster.Relays {
		listed := &roster.Relays[i]
		relay, _ := c.Relay(listed.Name)
		listed.URL = relay.HTTP.URL
		for _, address := range relay.Media.Advertise {
			if address.IsValid() {
				listed.Media = append(listed.Media, address.AddrPort)
			}
		}
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	_ = json.NewEncoder(w).Encode(roster) // the office relay asks again
}

func (h *Hub) serveLink(w http.ResponseWriter, r *http.Request, _ *config.Cluster, _ cluster.Office) {
	if socket, err := websocket.Accept(w, r, nil); err == nil {
		peer, _ := netip.ParseAddrPort(r.RemoteAddr) // an office relay gets the viewers at its address, so no header may name that
		newStreamRoute(peer.Addr().Unmap()).serve(h.running, socket, &h.task)
	}
}
