package office

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"

	"trunkline/internal/backbone/link"
	"trunkline/internal/base/cluster"
	"trunkline/internal/base/inspect"
	"trunkline/internal/base/media"
	"trunkline/internal/base/ordered"
	"trunkline/internal/base/units"
	"trunkline/internal/congestion"
	"trunkline/internal/congestion/sharedlink"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
)

const (
	// mostBoxes is how many of one office a relay keeps links with.
	mostBoxes = 32
	// An office relay takes no new viewer beyond mostLoad.
	mostLoad = 0.95
)

// Lines is the relay's sharedlink.Table.
type Lines interface {
	Expect(now mono.Time, key netip.Prefix, capacity units.Rate)
	Budget(now mono.Time, key netip.Prefix) units.Rate
	Yield(now mono.Time, key netip.Prefix)
}

// HubConfig connects a Hub to its relay. Nothing in it but Await may block, or call the Hub.
type HubConfig struct {
	Name string // of the relay
	// Random must be unpredictable, except in a simulation.
	Random *rand.ChaCha8
	// Feed and Count are two taps on the cascade. Their events go to HandleFeed and HandleCount.
	Feed, Count func(feed.Request)
	Lines       Lines
	// Await runs start on the Hub's goroutine, and waits for its answer.
	Await func(ctx context.Context, start func(done func(inspect.Reception))) (inspect.Reception, error)
	Log   *slog.Logger
}

// Hub is a relay's end of its links with boxes. It shares signalling's goroutine. Call Advance after any input to either.
type Hub struct {
	port
	config    HubConfig
	keys      []cluster.Key
	sites     ordered.Map[cluster.RelayID, *site]
	networks  *networks // nil after a change
	fanout    *fanout
	audiences ordered.Map[string, *audience]
	fit       bool
	halting   bool
	nextTick  mono.Time
}

// site is one office.
type site struct {
	cluster.Office
	keys  []cluster.Key
	boxes []*remote
	line  congestion.InheritedEstimate // by their word
	// admitted counts this relay's viewers there.
	admitted ordered.Map[grant, int]
}

// NewHub returns one that knows no office.
func NewHub(config HubConfig) *Hub {
	return &Hub{port: port{random: config.Random}, config: config, fanout: newFanout(config.Feed)}
}

// Reload takes the cluster's keys and offices. It ends the links of a credential that is no longer listed.
func (h *Hub) Reload(now mono.Time, keys []cluster.Key, offices []cluster.Office) {
	old := h.sites
	h.networks = nil
	h.keys, h.sites = keys, ordered.Map[cluster.RelayID, *site]{}
	for _, office := range offices {
		id := cluster.IDOf(office.Name)
		s := old.Get(id)
		if s == nil || s.Digest != office.Digest {
			s = new(site)
		}
		s.Office, s.keys = office, linkKeys(keys, office)
		h.sites.Set(id, s)
	}
	for id, s := range old.All() {
		for _, box := range s.boxes {
			box.link.SetKeys(s.keys)
			box.send(message{Refresh: true})
			if h.sites.Get(id) != s {
				box.link.Close(now)
			}
		}
	}
}

// SetStanding says whether the relay would make a good parent, and whether it is short of CPU.
func (h *Hub) SetStanding(fit, halting bool) {
	changed := fit != h.fit
	h.fit, h.halting = fit, halting
	if changed {
		for _, s := range h.sites.All() {
			h.tellStanding(s)
		}
	}
}

func (h *Hub) tellStanding(s *site) {
	for _, to := range s.boxes {
		told := &standing{Fit: h.fit}
		for _, box := range s.boxes {
			if box.id != to.id && box.report != nil {
				told.Siblings = append(told.Siblings, sibling{uint32(box.id), box.report.Media})
			}
		}
		to.send(message{Standing: told, Line: s.line})
	}
}

// Receive takes a packet that may be from an office relay, and may change it.
func (h *Hub) Receive(now, arrived mono.Time, route Route, packet []byte) {
	if !h.deliver(now, arrived, route, packet) {
		return
	}
	s := h.sites.Get(link.ClaimedReceiver(packet))
	if s == nil || len(s.boxes) >= mostBoxes {
		return
	}
	hello, err := link.ParseHello(packet, s.keys)
	if err != nil {
		return
	}
	if accepted := h.accept(now, hello, route, true); accepted != nil {
		for _, earlier := range s.boxes {
			if earlier.id == hello.From {
				earlier.link.Close(now)
			}
		}
		box := &remote{hub: h, site: s, id: hello.From}
		box.feeder = feeder{peer: accepted, fanout: h.fanout, access: box.warden.access}
		accepted.party, s.boxes, h.networks = box, append(s.boxes, box), nil
		h.tellStanding(s)
	}
}

// HandleFeed takes an event of the tap of that name.
func (h *Hub) HandleFeed(now mono.Time, event feed.Event) {
	if e, is := event.(feed.SourceChanged); !is || !e.OffAir || h.fanout.sources[media.KeyOf(e.Meeting, e.ID)] != nil {
		h.fanout.handle(now, feed.ForAudience(event)) // an office relay has only the audience
	}
}

// Linked implements signalling.Offices.
func (h *Hub) Linked() bool { return h.peers.Len() > 0 }

// expectViewers has an office's line rationed, if its last box is going, and the line has shown a limit or is narrow for what was served.
// The office relay's last report may be from before most of its viewers came.
func (h *Hub) expectViewers(now mono.Time, going *remote) {
	capacity := going.site.line.Capacity
	if capacity > 0 && (!going.site.line.Open || 2*going.report.Served > int64(capacity)) && !slices.ContainsFunc(going.site.boxes, (*remote).takesViewers) {
		h.config.Lines.Expect(now, sharedlink.KeyOf(going.route.Remote()), capacity)
	}
}

// Advance acts on the inputs so far and on the time. It returns when it must next be called.
func (h *Hub) Advance(now mono.Time) mono.Time {
	h.bury(now)
	if h.peers.Len() == 0 {
		return mono.Never
	}
	if now >= h.nextTick {
		h.nextTick = (now + 1).Ceil(tick)
		h.fanout.expire(now)
		for _, s := range h.sites.All() {
			for _, box := range s.boxes {
				box.tend(now)
			}
		}
	}
	return min(h.advance(now), h.nextTick)
}
