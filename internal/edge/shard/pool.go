// Package shard drives the edge's state machines on the relay's one UDP port.
//
// Each shard has its own edge.Shard, tap on the cascade and send queue. All of them send on the one socket.
// The first shares the cascade's goroutine. It also reads the socket, and hands on what belongs to the others.
// A further shard starts, on a goroutine of its own, only when those that run are full. A large relay then moves the first one too.
package shard

import (
	"cmp"
	"log/slog"
	"math"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"

	"trunkline/internal/congestion/sharedlink"
	"trunkline/internal/edge/shedding"
	"trunkline/internal/feed"
	"trunkline/internal/sys/schedule"
	"trunkline/internal/sys/udp"
	"trunkline/internal/webrtc/rtc"
)

// A shard is full with this many clients, whose keyframe it fans out in about 10 ms, or when it is this busy.
const (
	fullClients = 230
	fullLoad    = 0.5
	// A contended machine shares its cores by thread. So a relay that has taken a neighbour's clients starts shards though no core is free.
	overfull = 1.5
)

const (
	// quotaShare is the shards' part of a CPU quota. The backbone, signalling and the collector need the rest.
	quotaShare = 0.75
	// mostGrowth bounds how far Load runs ahead of what was measured, which in a rush is largely handshakes.
	mostGrowth = 1.5
	// A contended relay learns only seconds later what an attendee costs, and while it is open it gets all whom its neighbours refuse.
	// So near its limit it grows by cautiousGrowth and cautiousJoins in a second or so. Beyond that its Load is growingLoad, which refuses them.
	cautiousGrowth, cautiousJoins = 1.05, 2
	growingLoad                   = 0.85
	// To grow by rushGrowth and cautiousJoins in that time is a rush.
	rushGrowth = 1.02
)

// TightLoad is the Load of a relay that waits for cores or reaches a quota, and keeps up. It takes who comes, and nobody is sent to it.
const TightLoad = 0.7

// Tap is one shard's way into the cascade. Send must not block, nor keep the slice.
type Tap interface{ Send(...feed.Request) }

// Config describes a Pool.
type Config struct {
	// Loop runs the first shard. The cascade must already be its task.
	Loop     *schedule.Loop
	Listen   netip.AddrPort
	Identity *rtc.Identity
	// Tap opens a tap on the cascade. deliver does not block, and copies the slice.
	Tap func(deliver func([]feed.Event)) Tap
	// Shards is the most goroutines that forward media. Zero means one for each core.
	Shards int
	// ShardClients, unless zero, is how many clients fill a shard. Fewer cost more wakes, and get a keyframe sooner.
	ShardClients int
	// Lines, if set, gives each shard its edge.Config.Lines.
	Lines func() sharedlink.Exchange
	// MaxSources is edge.Config's.
	MaxSources int
	// OnQuota, if set, is told how many cores a relay that is short of CPU can use: infinity while that is unknown, and zero if it is not short.
	// It must not block.
	OnQuota func(cores float64, contended bool)
	Log     *slog.Logger
}

// Pool is a relay's media port and the shards behind it. Any goroutine may call its methods.
type Pool struct {
	config  Config
	cores   float64 // that the shards may use
	grouped bool    // a control group gave it a quota at its start
	socket  *udp.Socket
	port    *port

	mu         sync.Mutex
	loops      []*loop // the first loop's comes first
	controlled bool    // the first loop is, or is about to be, a control loop
	governor   shedding.Governor
	queued     time.Duration // schedule.QueuedTime, at the Governor's last sample
	economy    economy
	prefer     func(steps int) // see SetPrefer
	steps      int             // that it was last given
	closed     bool
}

// Start opens the port.
func Start(config Config) (*Pool, error) {
	config.Shards = cmp.Or(config.Shards, config.Loop.Host().Cores())
	config.Log = cmp.Or(config.Log, slog.Default())
	socket, err := config.Loop.Host().ListenUDP(config.Listen, udp.Options{Timestamps: true, GRO: true, Log: config.Log})
	if err != nil {
		return nil, err
	}
	quota := cpuQuota(os.DirFS("/"))
	p := &Pool{
		config: config, socket: socket, economy: economy{share: shedding.All},
		cores: min(float64(config.Shards), quotaShare*quota), grouped: !math.IsInf(quota, 1),
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.loops = []*loop{newLoop(p, config.Loop)}
	p.port = newPort(p.loops[0])
	return p, nil
}

// Addr is the address that the port is bound to.
func (p *Pool) Addr() netip.AddrPort { return p.socket.Addr() }

// Shards is how many run now.
func (p *Pool) Shards() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.loops)
}

// place picks the shard for a new client, and counts the client at once.
func (p *Pool) place() *loop {
	p.mu.Lock()
	defer p.mu.Unlock()
	full := float64(cmp.Or(p.config.ShardClients, fullClients))
	fullness := func(l *loop) float64 {
		if l.control {
			return math.Inf(1)
		}
		return max(float64(l.clients.Load())/full, l.meter.working.get()/fullLoad)
	}
	best := slices.MinFunc(p.loops, func(a, b *loop) int { return cmp.Compare(fullness(a), fullness(b)) })
	hasCore := p.economy.limit == 0 && (p.governor.HasCore() || float64(best.clients.Load()) >= overfull*full) || p.economy.limit > fullLoad*float64(len(p.loops))
	if fullness(best) >= 1 && hasCore && len(p.loops) < p.config.Shards && !p.closed {
		if p.wantsControl() {
			p.controlled = true
			p.config.Loop.Interject(p.vacateFirst)
		}
		if on, err := schedule.StartOn(p.config.Loop.Host()); err != nil {
			p.config.Log.Warn("cannot start another shard", "error", err)
		} else {
			best = newLoop(p, on)
			best.adopt(p.economy)
			p.loops = append(p.loops, best)
		}
	}
	best.clients.Add(1)
	return best
}

// Close stops every shard and closes the port.
func (p *Pool) Close() {
	p.mu.Lock()
	wasClosed, loops := p.closed, p.loops
	p.closed = true
	p.mu.Unlock()
	if wasClosed {
		return
	}
	p.port.stop(func() {})
	for _, l := range loops[1:] {
		l.stop()
		l.own.Stop()
	}
	loops[0].stop()
	_ = p.socket.Close()
}
