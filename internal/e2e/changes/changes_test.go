package changes_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"syscall"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

var seeds = flag.Int("seeds", 2, "how many seeds to run for each fault")

// The fault comes faultAt after the first change, and the last change begins by lastAt.
const faultAt, lastAt = 150 * time.Millisecond, 1200 * time.Millisecond

const victim = "east-1"

func TestMain(m *testing.M) {
	relaytest.RunIfChild()
	m.Run()
}

// A fault starts the victim, and returns how to strike it and how to bring it back.
type fault func(*testing.T, *relaytest.Cluster) (strike, heal func())

var faults = map[string]fault{
	"crash": func(t *testing.T, c *relaytest.Cluster) (strike, heal func()) {
		return spawn(t, c).Kill, func() { spawn(t, c) }
	},
	"pause": func(t *testing.T, c *relaytest.Cluster) (strike, heal func()) {
		p := spawn(t, c)
		return p.Pause, func() {
			must(t, p.Signal(syscall.SIGCONT))
			awaitReady(t, p)
		}
	},
	"drain": func(t *testing.T, c *relaytest.Cluster) (strike, heal func()) {
		c.Restart(victim)
		relaytest.Await(t, "the victim", c.Relays[victim].Ready)
		return func() { c.Relays[victim].Drain() }, func() {
			c.Restart(victim)
			relaytest.Await(t, "the victim", c.Relays[victim].Ready)
		}
	},
}

func spawn(t *testing.T, c *relaytest.Cluster) *relaytest.Process {
	p := c.Spawn(victim)
	awaitReady(t, p)
	return p
}

func awaitReady(t *testing.T, p *relaytest.Process) {
	relaytest.Await(t, "the victim", func() bool { return p.Holdings().Ready })
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestChangesAroundAFaultAreWhatEverybodySees(t *testing.T) {
	for name, start := range faults {
		for seed := 1; seed <= *seeds; seed++ {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				cluster := relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 3})
				cluster.Restart("east-2")
				cluster.Restart("east-3")
				strike, heal := start(t, cluster)
				random := rand.New(rand.NewPCG(uint64(seed), 0))
				matters := newMeeting(t, cluster).matters(seed%2 == 0)

				var changing sync.WaitGroup
				for _, m := range matters {
					times := drawTimes(random, m.once)
					changing.Go(func() { m.play(t, times) })
				}
				time.Sleep(faultAt)
				strike()
				changing.Wait()
				awaitAll(t, "after the changes", matters)
				heal()
				time.Sleep(time.Second) // for what the victim may still do
				awaitAll(t, "once the victim is back", matters)
			})
		}
	}
}

// drawTimes has one change close to the fault, and maybe one before and some after it.
func drawTimes(random *rand.Rand, once bool) []time.Duration {
	draw := func(from, to time.Duration) time.Duration { return from + time.Duration(random.Int64N(int64(to-from))) }
	const near = 30 * time.Millisecond
	times := []time.Duration{draw(faultAt-near, faultAt+near)}
	if once {
		return times
	}
	if random.IntN(2) == 0 {
		times = append([]time.Duration{draw(0, faultAt-near)}, times...)
	}
	for range random.IntN(3) {
		times = append(times, draw(times[len(times)-1], lastAt))
	}
	return times
}

// matter is something that calls turn on and off.
type matter struct {
	name string
	once bool
	set  func(ctx context.Context, on bool) error
	// wrong says how somebody's picture differs from the state.
	wrong func(on bool) error
	on    bool
}

// play makes one change after another. One that could not be saved is safe to repeat, as is a claim that ran out while the machine stood still.
func (m *matter) play(t *testing.T, times []time.Duration) {
	ctx, cancel := context.WithTimeout(t.Context(), relaytest.Patience)
	defer cancel()
	began := time.Now()
	for _, at := range times {
		time.Sleep(time.Until(began.Add(at)))
		m.on = !m.on
		stood := relaytest.WatchStops()
		err := m.set(ctx, m.on)
		for !m.once && refusedFor(err, protocol.NoQuorum) || refusedFor(err, protocol.TimedOut) && stood() > 0 {
			stood = relaytest.WatchStops()
			err = m.set(ctx, m.on)
		}
		t.Logf("%s: set to %t at %v, and answered at %v", m.name, m.on, at, time.Since(began))
		if err != nil {
			t.Errorf("%s: %v", m.name, err)
		}
	}
}

func refusedFor(err error, reason protocol.Reason) bool {
	refusal, ok := errors.AsType[*client.RefusedError](err)
	return ok && refusal.Reason == reason
}

// awaitAll gives up sooner than a source that nobody ended would expire.
func awaitAll(t *testing.T, when string, matters []*matter) {
	t.Helper()
	for deadline := time.Now().Add(10 * time.Second); ; time.Sleep(50 * time.Millisecond) {
		var all error
		for _, m := range matters {
			if err := m.wrong(m.on); err != nil {
				all = errors.Join(all, fmt.Errorf("%s is %t: %w", m.name, m.on, err))
			}
		}
		if all == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("%s:\n%v", when, all)
		}
	}
}
