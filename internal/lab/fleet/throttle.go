package fleet

import (
	"context"
	"slices"
	"time"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/sys/mono"
)

// leastPoll bounds the cost of watching a relay. What it overdraws meanwhile comes out of its next quota.
const leastPoll = 500 * time.Microsecond

// reading is the CPU that a relay had used by an instant, over all of its lives.
type reading struct {
	at  mono.Time
	cpu time.Duration
}

// read needs the mutex.
func (r *Relay) read() reading {
	now := reading{at: audit.Now(), cpu: r.past.CPU}
	if r.life != nil {
		if cpu, err := cpuOf(r.life.process.Pid); err == nil {
			r.life.cpu = cpu
		}
		now.cpu += r.life.cpu
	}
	return now
}

func (r *Relay) used() reading {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.read()
}

// trackNeeds keeps each relay's recent readings until ctx ends, so that a throttle can start at any time.
func (f *Fleet) trackNeeds(ctx context.Context) {
	for ; ctx.Err() == nil; mono.Sleep(ctx, scenario.QuotaPeriod) {
		for _, r := range f.Relays {
			r.mutex.Lock()
			now := r.read()
			r.recent = append(slices.DeleteFunc(r.recent, func(old reading) bool { return now.at.Sub(old.at) > scenario.NeedSpan }), now)
			r.mutex.Unlock()
		}
	}
}

// need is how many cores the relay has used over scenario.NeedSpan, or since the fleet began if that is less.
func (r *Relay) need() float64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.recent) == 0 {
		return 0
	}
	first, now := r.recent[0], r.read()
	return float64(now.cpu-first.cpu) / float64(max(1, now.at.Sub(first.at)))
}

// Throttle holds the relay to a share of the CPU that it has lately used, until ctx ends. As in a
// container, it gets a quota in each period, is stopped once that is used, and cannot save any up.
// The first period is shortened by phase, from 0 to 1. The limit holds through a restart.
func (r *Relay) Throttle(ctx context.Context, share, phase float64) {
	cores, start := share*r.need(), r.used()
	periodEnd, allowed := start.at, start.cpu // allowed is the reading at which it stops
	release := func() {}
	for length := time.Duration((1 - phase) * float64(scenario.QuotaPeriod)); ctx.Err() == nil; length = scenario.QuotaPeriod {
		used := r.used().cpu
		periodEnd, allowed = periodEnd.Add(length), min(allowed, used)+time.Duration(cores*float64(length))
		if used < allowed {
			release()
			release = func() {}
		}
		if !r.exhausts(ctx, allowed, periodEnd) {
			continue
		}
		earlier, from := release, audit.Now()
		release = r.hold(0)
		earlier()
		r.mutex.Lock()
		r.stops = append(r.stops, audit.Span{From: from, To: max(from, periodEnd)})
		r.mutex.Unlock()
		mono.Sleep(ctx, periodEnd.Sub(from))
	}
	release()
}

// exhausts waits until the relay's CPU reaches allowed, and reports false if the period or ctx ends first.
func (r *Relay) exhausts(ctx context.Context, allowed time.Duration, periodEnd mono.Time) bool {
	for now := r.used(); now.at < periodEnd && ctx.Err() == nil; now = r.used() {
		if now.cpu >= allowed {
			return true
		}
		soonest := (allowed - now.cpu) / time.Duration(r.fleet.options.Threads)
		mono.Sleep(ctx, min(max(soonest, leastPoll), periodEnd.Sub(now.at)))
	}
	return false
}

// Stops returns the times in which the relay was stopped for having used its whole quota. The last may reach beyond now.
func (r *Relay) Stops() []audit.Span {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.stops)
}
