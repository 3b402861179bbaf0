package sim

import (
	"time"

	"trunkline/internal/edge/shard"
	"trunkline/internal/edge/shedding"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/schedule"
)

// spinCost is the CPU that one turn burns for a probe that is behind.
const spinCost = time.Millisecond

// load is what the shards' loop knows of its CPU, for the real Governor.
type load struct {
	governor shedding.Governor
	step     shedding.Step
	since    mono.Time     // the span began
	used     time.Duration // by then
	slept    time.Duration // of its own will, in this span
	// Its last turn was at turnAt, and it has had something to do since wantedAt. Both are on the world's clock.
	turnAt, wantedAt     mono.Time
	messages, handshakes []chore   // beside the visits
	polledAt             mono.Time // when the shards last began a round of visits
	tickEnds             mono.Time
}

// wake accounts for the time since the last turn.
func (p *process) wake() {
	h, l := p.host, &p.load
	l.slept += max(0, min(l.wantedAt, h.now).Sub(max(l.turnAt, h.cpu.freeAt)))
	l.turnAt, l.wantedAt = h.now, mono.Never
	if h.now >= l.tickEnds {
		l.tickEnds = h.now.Add(schedule.Tick)
		if l.step != shedding.Nothing {
			l.tickEnds = h.now.Add(shard.ShortTick)
		}
		h.spend(wakeCost)
	}
}

// govern does what the first shard's loop does to choose a step, and returns when to call it again.
func (p *process) govern(now mono.Time) mono.Time {
	h, l := p.host, &p.load
	if len(p.chores) == 0 {
		l.polledAt = now
	}
	if now >= l.governor.Due() {
		span := now.Sub(l.since).Seconds()
		sample := shedding.Sample{Used: h.cpu.used, Working: (h.cpu.used - l.used).Seconds() / span, Awake: max(0, 1-l.slept.Seconds()/span)}
		sample.Late = now.Sub(l.polledAt) // the last viewers of that round are still waiting
		for _, s := range p.shards {
			sample.Late = max(sample.Late, s.TakeLateness())
		}
		l.since, l.used, l.slept = now, h.cpu.used, 0
		h.noteUse()
		l.governor.Measure(now, sample)
		p.shed(now, l.governor.Step())
	}
	switch {
	case l.governor.Probing() && l.governor.Behind(now, h.cpu.used):
		h.spend(spinCost)
		return now
	case len(l.messages)+len(l.handshakes) > 0:
		return now
	case !l.governor.Probing():
		return l.governor.Due()
	}
	return now.Add(schedule.Tick)
}

func (p *process) shed(now mono.Time, step shedding.Step) {
	if step == p.load.step {
		return
	}
	p.load.step = step
	p.host.logf("%s gives up %v", p.host.Name, step)
	for _, s := range p.shards {
		s.Shed(now, step)
	}
}
