// Package shard drives the edge's state machines on the relay's one UDP port.
//
// Each shard is one goroutine with its own edge.Shard, tap on the cascade and send queue. All of them
// send on the one socket. The first also reads it, and hands on what belongs to the others.
// A further shard starts only when those that run are full, so a small relay has one.
package shard

import (
	"cmp"
	"log/slog"
	"math"
	"net/netip"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"trunkline/internal/edge/feed"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/udp"
	"trunkline/internal/webrtc/rtc"
)

// A shard is full with this many clients, whose keyframe it fans out in about 5 ms, or when it is this busy.
const (
	fullClients = 128
	fullLoad    = 0.5
)

const (
	// quotaShare is the shards' part of a CPU quota. The backbone, signalling and the collector need the rest.
	quotaShare = 0.75
	// mostGrowth bounds how far Load runs ahead of what was measured, which in a rush is largely handshakes.
	mostGrowth = 1.5
)

// Tap is one shard's way into the cascade. Send must not block, nor keep the slice.
type Tap interface{ Send(...feed.Request) }

// Config describes a Pool.
type Config struct {
	Listen   netip.AddrPort
	Identity *rtc.Identity
	// Tap opens a tap on the cascade. deliver does not block, and copies the slice.
	Tap func(deliver func([]feed.Event)) Tap
	// Shards is the most goroutines that forward media. Zero means one for each core.
	Shards int
	// TileHold is how long a tile may wait to share a send. Zero means edge.DefaultTileHold.
	TileHold time.Duration
	// MaxSources is edge.Config's.
	MaxSources int
	Log        *slog.Logger
}

// Pool is a relay's media port and the shards behind it. Any goroutine may call its methods.
type Pool struct {
	config  Config
	cores   float64 // that the shards may use
	socket  *udp.Socket
	first   *loop
	running sync.WaitGroup

	switchedAt atomic.Int64

	mu     sync.Mutex
	loops  []*loop
	closed bool
}

// Start opens the port.
func Start(config Config) (*Pool, error) {
	config.Shards = cmp.Or(config.Shards, runtime.GOMAXPROCS(0))
	config.Log = cmp.Or(config.Log, slog.Default())
	socket, err := udp.Listen(config.Listen, udp.Options{Timestamps: true, GRO: true, Log: config.Log})
	if err != nil {
		return nil, err
	}
	p := &Pool{config: config, socket: socket, cores: min(float64(config.Shards), quotaShare*cpuQuota(os.DirFS("/")))}
	if p.first, err = p.startLoop(); err != nil {
		_ = socket.Close()
		return nil, err
	}
	return p, nil
}

func (p *Pool) startLoop() (*loop, error) {
	l, err := newLoop(p, len(p.loops) == 0)
	if err != nil {
		return nil, err
	}
	p.loops = append(p.loops, l)
	p.running.Go(l.run)
	return l, nil
}

// Addr is the address that the port is bound to.
func (p *Pool) Addr() netip.AddrPort { return p.socket.Addr() }

// Load is how busy the shards are, as a share of the cores that they may use. It counts clients from
// the moment that they are attached, at what the others have cost.
func (p *Pool) Load() float64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	var busy, measured, attached float64
	for _, l := range p.loops {
		busy += l.meter.load()
		measured += math.Float64frombits(l.meter.clients.Load())
		attached += float64(l.clients.Load())
	}
	return busy / p.cores * min(max(attached/max(measured, 1), 1), mostGrowth)
}

// SwitchedAt is when the speaker last changed in a meeting that has many clients here, or zero.
func (p *Pool) SwitchedAt() mono.Time { return mono.Time(p.switchedAt.Load()) }

// place picks the shard for a new client, and counts the client at once.
func (p *Pool) place() *loop {
	p.mu.Lock()
	defer p.mu.Unlock()
	fullness := func(l *loop) float64 { return max(float64(l.clients.Load())/fullClients, l.meter.load()/fullLoad) }
	best := slices.MinFunc(p.loops, func(a, b *loop) int { return cmp.Compare(fullness(a), fullness(b)) })
	if fullness(best) >= 1 && len(p.loops) < p.config.Shards && !p.closed {
		if added, err := p.startLoop(); err != nil {
			p.config.Log.Warn("cannot start another shard", "error", err)
		} else {
			best = added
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
	for _, l := range loops {
		l.post(l.stop)
	}
	p.running.Wait()
	_ = p.socket.Close()
}
