package shard

import (
	"math"
	"sync/atomic"
	"time"

	"trunkline/internal/edge/shedding"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/schedule"
)

// ShortTick replaces schedule.Tick on a relay that is packed or short of CPU.
const ShortTick = 3 * schedule.Tick

// A relay with packedClients trades a little delay for fewer sends and wakes.
const packedClients = 112

// share is a float64 that any goroutine may read.
type share struct{ bits atomic.Uint64 }

func (s *share) get() float64      { return math.Float64frombits(s.bits.Load()) }
func (s *share) set(value float64) { s.bits.Store(math.Float64bits(value)) }

// loadMeter is how busy a loop is.
type loadMeter struct {
	// working is the share of the last second or so in which it did not sleep, and clients their mean number then.
	working, clients share
	// awake is the share of the last measurement in which it worked or waited for a core, and worked the first part of that.
	awake, worked share
	// late is the longest that a visit was overdue then.
	late atomic.Int64

	since mono.Time
	slept schedule.Sleep
}

// skip leaves the time since the last measurement out.
func (m *loadMeter) skip(now mono.Time, slept schedule.Sleep) { m.since, m.slept = now, slept }

func (m *loadMeter) measure(now mono.Time, slept schedule.Sleep, clients int, lateness time.Duration) {
	const weight = 0.1
	m.late.Store(int64(lateness))
	if m.since != 0 {
		span := now.Sub(m.since).Seconds()
		wanted, late := (slept.Wanted-m.slept.Wanted).Seconds()/span, (slept.Late-m.slept.Late).Seconds()/span
		m.awake.set(1 - wanted)
		m.worked.set(1 - wanted - late)
		m.working.set(m.working.get() + weight*(1-wanted-late-m.working.get()))
		m.clients.set(m.clients.get() + weight*(float64(clients)-m.clients.get()))
	}
	m.skip(now, slept)
}

// measure brings the loop's load up to date, and in the first loop the relay's step. It returns when to call it again.
func (l *loop) measure(now mono.Time) mono.Time {
	p, slept := l.pool, l.schedule.Slept()
	if l.port == nil {
		if now.Sub(l.meter.since) >= shedding.Span {
			l.meter.measure(now, slept, len(l.attached), l.shard.TakeLateness())
		}
		return l.meter.since.Add(shedding.Span)
	}
	if now >= p.governor.Due() {
		if p.governor.Probing() {
			l.meter.skip(now, slept)
			l.shard.TakeLateness()
		} else {
			l.meter.measure(now, slept, len(l.attached), l.shard.TakeLateness())
		}
		p.governor.Measure(now, p.sample())
		p.setStep(p.governor.Step())
		l.takeMail() // the step, before any visit
	}
	if !p.governor.Probing() {
		return p.governor.Due()
	}
	if p.governor.Behind(now, schedule.ProcessTime()) {
		return now
	}
	return now.Add(schedule.Tick)
}

func (p *Pool) sample() shedding.Sample {
	sample := shedding.Sample{Used: schedule.ProcessTime()}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, l := range p.loops {
		sample.Working += l.meter.worked.get()
		sample.Awake, sample.Late = max(sample.Awake, l.meter.awake.get()), max(sample.Late, time.Duration(l.meter.late.Load()))
	}
	return sample
}

// Shed is what the relay has given up for want of CPU.
func (p *Pool) Shed() shedding.Step {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.step
}

func (p *Pool) setStep(step shedding.Step) {
	p.mu.Lock()
	defer p.mu.Unlock()
	var clients int32
	for _, l := range p.loops {
		clients += l.clients.Load()
	}
	packed := clients >= packedClients
	if step == p.step && packed == p.packed {
		return
	}
	if step != p.step && max(step, p.step) > shedding.Delay {
		p.config.Log.Warn("the CPU that this relay gets has changed what it sends", "given_up", step)
	}
	p.step, p.packed = step, packed
	for _, l := range p.loops {
		l.economise(step, packed)
	}
}

func (l *loop) economise(step shedding.Step, packed bool) {
	tick, slice := schedule.Tick, time.Duration(0)
	if step != shedding.Nothing {
		tick, slice = ShortTick, ShortTick/2
	} else if packed {
		tick = ShortTick
	}
	l.schedule.SetTick(tick)
	l.post(func(now mono.Time) {
		l.slice = slice
		l.shard.SetPacked(packed)
		l.shard.Shed(now, step)
	})
}

// Load is how busy the shards are, as a share of the cores that they may use. It counts clients from
// the moment that they are attached, at what the others have cost. It is at least 1 while its clients' layers are given up.
func (p *Pool) Load() float64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	var busy, measured, attached float64
	for _, l := range p.loops {
		busy += l.meter.working.get()
		measured += l.meter.clients.get()
		attached += float64(l.clients.Load())
	}
	load := busy / p.cores * min(max(attached/max(measured, 1), 1), mostGrowth)
	if p.step > shedding.Delay && attached > 0 {
		return max(load, 1)
	}
	return load
}
