package driver

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"trunkline/internal/base/inspect"
	"trunkline/internal/edge/shard"
	"trunkline/internal/feed"
	"trunkline/internal/office"
	"trunkline/internal/signal/signalling"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/schedule"
	"trunkline/internal/sys/udp"
	"trunkline/internal/sys/version"
	"trunkline/internal/webrtc/rtc"
)

const (
	reportEvery = time.Second
	// drainLimit is how long a draining box serves viewers that have not moved.
	drainLimit = 10 * time.Second
)

// RelayConfig describes an office relay.
type RelayConfig struct {
	Credential Credential
	Name       string // for the operator
	Listen     netip.AddrPort
	// Advertise is where viewers reach it. With none, that is the address from which it reaches the cluster.
	Advertise []netip.AddrPort
	Host      schedule.Host
	Client    *http.Client
	Log       *slog.Logger
}

// ShardViewers is how many viewers an office relay serves on each core, while it has cores. A short fan-out makes up for its extra hop.
const ShardViewers = 100

// Relay is a running office relay.
type Relay struct {
	task
	config   RelayConfig
	identity *rtc.Identity
	running  context.Context //nolint:containedctx // it ends the goroutines that the logic starts
	cancel   func()
	chores   sync.WaitGroup
	refresh  chan string
	closing  sync.Once

	local             atomic.Pointer[netip.Addr] // of its last connection to a relay
	halting, draining atomic.Bool

	// The loop's goroutine owns these.
	logic   *office.Relay
	taps    []*boxTap
	streams map[string]*streamRoute // by URL
}

// boxTap is a shard.Tap.
type boxTap struct {
	box     *Relay
	logic   *office.Tap
	deliver func([]feed.Event)
	events  []feed.Event
}

// StartRelay opens the media port. Run then connects it.
func StartRelay(config RelayConfig) (*Relay, error) {
	identity, err := rtc.NewIdentity()
	if err != nil {
		return nil, err
	}
	b := &Relay{config: config, identity: identity, refresh: make(chan string, 1), streams: map[string]*streamRoute{}}
	b.loop, err = schedule.StartOn(config.Host)
	if err != nil {
		return nil, err
	}
	b.logic = office.NewRelay(office.RelayConfig{
		Random: newRandom(), Post: b.post, Refresh: b.refreshFrom, WebSocket: b.stream, Inspect: b.inspect, Log: config.Log,
		UDP:    func(to netip.AddrPort) office.Route { return datagramRoute{&b.outlet, udp.Path{Remote: to}} },
		Attach: func(a shard.Attachment) signalling.Media { return b.shards.Attach(a) },
	})
	b.machine, b.writer = b.logic, udp.NewWriter()
	b.remove = b.loop.Add(schedule.Task{Run: b.turn})
	shards, err := shard.Start(shard.Config{
		Loop: b.loop, Listen: config.Listen, Identity: identity, Tap: b.openTap, ShardClients: ShardViewers, Log: config.Log,
		OnQuota: func(cores float64, _ bool) { b.halting.Store(cores > 0) },
	})
	if err != nil {
		b.remove(func() {})
		b.loop.Stop()
		return nil, fmt.Errorf("open the media port: %w", err)
	}
	b.listen(shards)
	b.running, b.cancel = context.WithCancel(context.Background())
	return b, nil
}

func (b *Relay) openTap(deliver func([]feed.Event)) shard.Tap {
	t := &boxTap{box: b, deliver: deliver}
	t.logic = b.logic.Tap(func(event feed.Event) { t.events = append(t.events, event) })
	b.post(func(mono.Time) { b.taps = append(b.taps, t) })
	return t
}

func (t *boxTap) Send(requests ...feed.Request) {
	for _, request := range requests {
		t.box.post(func(now mono.Time) { t.logic.Request(now, request) })
	}
}

func (b *Relay) turn(now mono.Time) mono.Time {
	next := b.run(now)
	for _, t := range b.taps {
		if len(t.events) > 0 {
			t.deliver(t.events)
			clear(t.events)
			t.events = t.events[:0]
		}
	}
	return next
}

func (b *Relay) inspect(client signalling.Media, done func(inspect.Reception)) {
	b.chores.Go(func() {
		reception, _ := client.Inspect(b.running) // it fails only once nobody can be told
		done(reception)
	})
}

// Run serves until ctx ends, then has its viewers move, and closes the office relay. It fails if the cluster refuses the credential from the start.
func (b *Relay) Run(ctx context.Context) error {
	defer b.Close()
	b.chores.Go(func() {
		for ticks := time.Tick(reportEvery); b.running.Err() == nil; b.report() {
			select {
			case <-b.running.Done():
			case <-ticks:
			}
		}
	})
	if err := b.followRoster(ctx); err != nil || ctx.Err() == nil {
		return err
	}
	b.drain()
	return nil
}

// report rounds its figures, since only a change is sent.
func (b *Relay) report() {
	tally, _ := b.shards.Tally(b.running) // as in inspect
	b.post(func(mono.Time) {
		media := b.config.Advertise
		if local := b.local.Load(); len(media) == 0 && local != nil {
			media = []netip.AddrPort{netip.AddrPortFrom(*local, b.shards.Addr().Port())}
		}
		b.logic.SetReport(office.Report{
			Host: b.config.Name, Version: version.String(), Fingerprint: b.identity.Fingerprint(), Media: media,
			Draining: b.draining.Load(), Load: math.Round(10*b.shards.Load()) / 10, Served: tally.Rate,
		}, b.halting.Load() || b.shards.Load() >= shard.TightLoad)
	})
}

func (b *Relay) drain() {
	b.config.Log.Info("draining")
	b.draining.Store(true)
	b.report()
	ctx, cancel := context.WithTimeout(b.running, drainLimit)
	defer cancel()
	for {
		viewers, err := b.Viewers(ctx)
		if viewers == 0 || err != nil {
			return
		}
		time.Sleep(reportEvery / 10)
	}
}

// Viewers is how many it serves.
func (b *Relay) Viewers(ctx context.Context) (int, error) {
	return await(ctx, &b.task, func(_ mono.Time, done func(int)) { done(b.logic.Viewers()) })
}

// Close stops the office relay without draining. It may be called again.
func (b *Relay) Close() {
	b.closing.Do(func() {
		b.stop()
		b.cancel()
		b.chores.Wait()
		b.shards.Close()
		b.loop.Stop()
	})
}

// Loops is how many goroutines forward media.
func (b *Relay) Loops() int { return b.shards.Shards() }
