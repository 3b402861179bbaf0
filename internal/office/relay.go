package office

import (
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"

	"trunkline/internal/backbone/link"
	"trunkline/internal/base/cluster"
	"trunkline/internal/base/inspect"
	"trunkline/internal/congestion"
	"trunkline/internal/edge/shard"
	"trunkline/internal/feed"
	"trunkline/internal/signal/signalling"
	"trunkline/internal/sys/mono"
)

// RelayConfig connects a Box to its shards and sockets. Nothing in it may block, or call the Box.
type RelayConfig struct {
	// Random must be unpredictable, except in a simulation.
	Random *rand.ChaCha8
	// UDP and WebSocket give routes. WebSocket may be nil.
	UDP       func(netip.AddrPort) Route
	WebSocket func(url string) Route
	Attach    func(shard.Attachment) signalling.Media
	// Inspect calls done, on any goroutine, with what the client says.
	Inspect func(client signalling.Media, done func(inspect.Reception))
	// Post has the driver run a task on the Box's goroutine, after those posted before it. Any goroutine may call it.
	Post func(task func(mono.Time))
	// Refresh says that the relay at a URL may have another roster.
	Refresh func(url string)
	Log     *slog.Logger
}

// Relay is an office relay. Call Advance after any input.
type Relay struct {
	port
	config  RelayConfig
	id      cluster.RelayID
	roster  Roster
	report  Report
	halting bool

	upstreams []*upstream // relays, and other boxes of the office
	parent    *upstream   // nil while it has none
	former    *upstream   // the last, until it has confirmed that it sends no more
	leading   bool        // its latest parent is a relay, so its media crosses the line
	feeder    string      // the relay that last fed the office, and so has its streams
	orphaned  mono.Time   // since when it has had a choice of parents, and taken none
	intake    intake
	line      congestion.InheritedEstimate
	followers []*follower
	nextTick  mono.Time
}

// NewRelay returns one that dials nobody until it has a roster. Give it a report first.
func NewRelay(config RelayConfig) *Relay {
	b := &Relay{port: port{random: config.Random}, config: config, id: cluster.RelayID(config.Random.Uint64())}
	b.intake.fanout = newFanout(b.intake.request)
	b.intake.fanout.linger = feed.FrameSpan // by when no parent could send the same again
	return b
}

// Tap is one shard's way to the feed.
type Tap struct {
	box     *Relay
	deliver func(feed.Event)
}

// Tap opens one. deliver must not call the Box. Unlike the other methods, any goroutine may call this.
func (b *Relay) Tap(deliver func(feed.Event)) *Tap { return &Tap{b, deliver} }

// Request takes what the shard sends.
func (t *Tap) Request(now mono.Time, request feed.Request) { t.box.intake.fanout.ask(now, t, request) }

func (t *Tap) handle(_ mono.Time, event feed.Event) { t.deliver(event) }

// SetRoster says whom to dial, and under which keys, of which there is at least one.
func (b *Relay) SetRoster(roster Roster) {
	b.roster = roster
	for _, to := range b.peers.All() {
		to.link.SetKeys(roster.Keys)
	}
	for _, relay := range roster.Relays {
		if i := slices.IndexFunc(b.upstreams, func(u *upstream) bool { return u.Name == relay.Name }); i >= 0 {
			b.upstreams[i].Endpoint = relay
		} else {
			b.upstreams = append(b.upstreams, &upstream{box: b, Endpoint: relay})
		}
	}
}

// SetReport replaces what the relays are told of this box, and says whether it is short of CPU.
func (b *Relay) SetReport(report Report, halting bool) {
	changed := !reflect.DeepEqual(report, b.report)
	b.report, b.halting = report, halting
	for _, u := range b.upstreams {
		if changed && u.peer != nil && u.sibling == 0 {
			u.peer.send(message{Report: &report, lazy: !report.Draining})
		}
	}
}

// Viewers is how many it serves.
func (b *Relay) Viewers() (count int) {
	for _, u := range b.upstreams {
		count += u.viewers.Len()
	}
	return count
}

// Fed reports whether it has a parent.
func (b *Relay) Fed() bool { return b.parent != nil }

// Receive takes a packet that may be from a relay or another box, and may change it.
func (b *Relay) Receive(now, arrived mono.Time, route Route, packet []byte) {
	if !b.deliver(now, arrived, route, packet) {
		return
	}
	hello, err := link.ParseHello(packet, b.roster.Keys)
	if err != nil {
		return
	}
	if hello.To == b.id {
		for _, u := range b.upstreams {
			u.takeAnswer(now, hello, route)
		}
	} else if accepted := b.accept(now, hello, route, false); accepted != nil {
		f := &follower{box: b, feeder: feeder{peer: accepted, fanout: b.intake.fanout, access: func(mono.Time, string) access { return fullAccess }}}
		accepted.party, b.followers = f, append(b.followers, f)
	}
}

// Advance acts on the inputs so far and on the time. It returns when it must next be called.
func (b *Relay) Advance(now mono.Time) mono.Time {
	b.bury(now)
	if now >= b.nextTick {
		b.nextTick = (now + 1).Ceil(tick)
		b.upstreams = slices.DeleteFunc(b.upstreams, func(u *upstream) bool { return u.peer == nil && !b.knowsOf(u) })
		for _, u := range b.upstreams {
			u.dial()
		}
		for _, f := range b.followers {
			f.tend(now)
		}
		for _, to := range b.peers.All() {
			to.link.SetHalting(now, b.halting)
		}
		b.intake.tend(now)
		b.intake.fanout.expire(now)
	}
	b.chooseParent(now)
	b.intake.flush(now)
	next := min(b.advance(now), b.nextTick)
	if b.intake.changed && b.parent != nil { // by a follower's need
		return now
	}
	return next
}

// knowsOf reports whether the roster lists a relay, or some relay an office relay.
func (b *Relay) knowsOf(u *upstream) bool {
	if u.sibling == 0 {
		return slices.ContainsFunc(b.roster.Relays, func(relay Endpoint) bool { return relay.Name == u.Name })
	}
	return slices.ContainsFunc(b.upstreams, func(relay *upstream) bool {
		return relay.standing != nil && slices.ContainsFunc(relay.standing.Siblings, func(s sibling) bool { return s.ID == u.sibling })
	})
}

// follower is another box of the office, which may take this one as its parent.
type follower struct {
	feeder
	box  *Relay
	told *standing
}

func (f *follower) advance(now mono.Time) {
	if b := f.box; f.told == nil || f.told.Fit != b.leading || f.told.Parent != b.feeder {
		f.told = &standing{Fit: b.leading, Parent: b.feeder}
		f.send(message{Standing: f.told})
	}
	f.feeder.advance(now)
}

func (f *follower) end(now mono.Time) {
	f.feeder.end(now)
	f.box.followers = slices.DeleteFunc(f.box.followers, func(other *follower) bool { return other == f })
}
