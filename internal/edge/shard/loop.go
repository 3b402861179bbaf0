package shard

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/edge"
	"trunkline/internal/edge/feed"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/pressure"
	"trunkline/internal/sys/udp"
	"trunkline/protocol"
)

// sweepInterval is how often a loop looks for connections that have timed out, and measures its load.
const sweepInterval = 250 * time.Millisecond

// largeAudience is how many of a shard's clients a change of speaker must reach to make the relay busy.
const largeAudience = fullClients / 2

// pace is how a loop trades delay for fewer wakes.
type pace struct {
	tick  time.Duration // how often a busy port is read
	rest  time.Duration // the shortest wait for a deadline
	slack time.Duration // how long what is not urgent may wait for a wake that comes anyway
}

var (
	usualPace   = pace{tick: 4 * time.Millisecond, slack: 5 * time.Millisecond}
	pressedPace = pace{tick: 8 * time.Millisecond, rest: 8 * time.Millisecond, slack: 17 * time.Millisecond}
	beatPace    = pace{tick: pressure.Beat, slack: pressure.Beat + time.Millisecond}
)

// loop is the goroutine of one shard.
type loop struct {
	pool    *Pool
	waiter  *udp.Waiter
	mail    mailbox
	clients atomic.Int32
	meter   loadMeter
	// patientFrom is its slack before the deadline of the wait that it is in, or mono.Never.
	patientFrom atomic.Int64

	// The loop's goroutine owns the rest.
	now      mono.Time
	shard    *edge.Shard
	tap      Tap
	writer   *udp.Writer
	port     *port // nil but in the first loop
	attached map[*Client]struct{}
	requests []feed.Request
	taken    mail
	pressure pressure.Gauge
	stopped  bool
}

func newLoop(pool *Pool, reads bool) (*loop, error) {
	waiter, err := udp.NewParkedWaiter()
	if err != nil {
		return nil, err
	}
	l := &loop{pool: pool, waiter: waiter, writer: udp.NewWriter(), attached: map[*Client]struct{}{}}
	if reads {
		if l.port, err = newPort(l); err != nil {
			_ = waiter.Close()
			return nil, err
		}
	}
	l.shard = edge.NewShard(edge.Config{
		Request:    func(request feed.Request) { l.requests = append(l.requests, request) },
		Random:     rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		MaxSources: pool.config.MaxSources,
		TileHold:   pool.config.TileHold,
		Epoch:      time.Now().Add(-time.Duration(mono.Now())),
	})
	l.tap = pool.config.Tap(func(events []feed.Event) {
		l.mail.addEvents(events)
		if !l.wakesSoon(mono.Now()) || slices.ContainsFunc(events, isUrgent) {
			l.waiter.Wake()
		}
	})
	return l, nil
}

func (l *loop) wakesSoon(now mono.Time) bool { return now >= mono.Time(l.patientFrom.Load()) }

// isUrgent is false for a camera's lower layers, which mostly go into tiles.
func isUrgent(event feed.Event) bool {
	frames, ok := event.(*feed.Frames)
	return !ok || frames.Layer == protocol.High || frames.Recent[0].Packets[0].Kind != media.Camera
}

// post has the loop make a call. Calls are made in order.
func (l *loop) post(call func(now mono.Time)) {
	l.mail.addCall(call)
	l.waiter.Wake()
}

func (l *loop) stop(mono.Time) { l.stopped = true }

func (l *loop) run() {
	var sweepAt mono.Time
	for !l.stopped {
		l.takeMail()
		next, pace := mono.Never, usualPace
		pressed, onBeat := l.pressure.Pressed(l.now), l.pressure.OnBeat(l.now, pressure.ProcessTime)
		if onBeat {
			pace = beatPace
		} else if pressed {
			pace = pressedPace
		}
		if l.port != nil {
			next = l.port.intake.Read(l.now, pace.tick, onBeat, l.port.dispatch)
		}
		l.tellCascade()
		if l.now >= sweepAt {
			sweepAt = l.now.Add(sweepInterval)
			l.meter.measure(l.now, len(l.attached))
			l.pressure.Worked(l.now, l.meter.load())
			l.shard.SetPressed(pressed)
			for c := range l.attached {
				c.poll(l.now)
			}
		}
		next = min(next, l.shard.Poll(mono.Now()), sweepAt)
		l.tellCascade()
		l.writer.Flush()
		if idleFrom := mono.Now(); next > idleFrom {
			if next = max(next, idleFrom.Add(pace.rest)); onBeat {
				next = next.Ceil(pressure.Beat)
			}
			l.patientFrom.Store(int64(next.Add(-pace.slack)))
			l.waiter.Wait(next)
			woke := mono.Now()
			l.patientFrom.Store(int64(mono.Never))
			l.meter.idle += woke.Sub(idleFrom)
			l.pressure.Woke(woke, next)
		}
	}
	for c := range l.attached {
		c.detach(false)
	}
	l.writer.Flush()
	l.tellCascade()
	l.mail.close()
	_ = l.waiter.Close()
}

func (l *loop) takeMail() {
	l.mail.swap(&l.taken)
	l.now = mono.Now() // not before, or a stall would date a client's move too early
	for _, event := range l.taken.events {
		if floor, switched := event.(feed.FloorChanged); switched && l.shard.Audience(floor.Meeting) >= largeAudience {
			l.pool.switchedAt.Store(int64(l.now))
		}
		l.shard.Handle(l.now, event)
	}
	for _, call := range l.taken.calls {
		call(l.now)
	}
	deliver(l.taken.packets)
	l.taken.reset()
}

func (l *loop) tellCascade() {
	if len(l.requests) > 0 {
		l.tap.Send(l.requests...)
		clear(l.requests)
		l.requests = l.requests[:0]
	}
}

// loadMeter is the share of the last second or so in which a loop was not waiting.
type loadMeter struct {
	// These are the bits of a float64. clients is their mean number over the same time.
	share, clients atomic.Uint64

	since mono.Time
	idle  time.Duration
}

func (m *loadMeter) load() float64 { return math.Float64frombits(m.share.Load()) }

func (m *loadMeter) measure(now mono.Time, clients int) {
	const weight = 0.25
	if m.since != 0 {
		busy := 1 - min(m.idle.Seconds()/now.Sub(m.since).Seconds(), 1)
		m.share.Store(math.Float64bits(m.load() + weight*(busy-m.load())))
		mean := math.Float64frombits(m.clients.Load())
		m.clients.Store(math.Float64bits(mean + weight*(float64(clients)-mean)))
	}
	m.since, m.idle = now, 0
}
