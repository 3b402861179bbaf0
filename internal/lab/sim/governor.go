package sim

import (
	"time"

	"trunkline/internal/edge/shedding"
	"trunkline/internal/sys/mono"
)

// spinCost is the CPU that one turn burns for a probe that is behind.
const spinCost = time.Millisecond

// load is what the shards' loop knows of its CPU, for the real Governor.
type load struct {
	governor shedding.Governor
	done     time.Duration // the CPU used before this turn
	since    mono.Time     // the span began
	used     time.Duration // by then
	idle     time.Duration // in this span
	slept    time.Duration // of its own will, in all
	// Its last turn was at turnAt, and it has had something to do since wantedAt. Both are on the world's clock.
	turnAt, wantedAt     mono.Time
	messages, handshakes []chore   // beside the flushes
	flushes              int       // how many of the chores come up to the last of a flush. Answers to ICE checks behind those hold up no flush.
	polledAt             mono.Time // when the shards last began a round of flushes
	tickEnds             mono.Time
}

// wake accounts for the time since the last turn.
func (p *process) wake() {
	h, l := p.host, &p.load
	slept := max(0, min(l.wantedAt, h.now).Sub(max(l.turnAt, h.cpu.freeAt)))
	l.idle, l.slept = l.idle+slept, l.slept+slept
	l.turnAt, l.wantedAt, l.done = h.now, mono.Never, h.cpu.used
	if h.now >= l.tickEnds {
		l.tickEnds = h.now.Add(p.timing().Tick)
		h.spend(wakeCost)
	}
}

// govern does what the first shard's loop does to choose a share, and returns when to call it again.
func (p *process) govern(now mono.Time) mono.Time {
	h, l := p.host, &p.load
	if l.flushes == 0 {
		l.polledAt = now
	}
	if before := l.governor.Share(); l.governor.Turn(now, l.done, l.slept) {
		span := now.Sub(l.since).Seconds()
		sample := shedding.Sample{Working: (l.done - l.used).Seconds() / span, Awake: max(0, 1-l.idle.Seconds()/span)}
		sample.Late = now.Sub(l.polledAt) // the last viewers of that round are still waiting
		for _, s := range p.shards {
			sample.Late = max(sample.Late, s.TakeLateness())
		}
		l.since, l.used, l.idle = now, l.done, 0
		h.noteUse()
		l.governor.Measure(sample)
		p.shed(now, before)
		p.noteBusy()
		for _, s := range p.shards {
			s.Explain(now)
		}
		p.cascade.Mesh.SetHalting(now, l.governor.Halts())
	}
	spin := l.governor.Spins(now, h.cpu.used)
	if spin {
		h.spend(spinCost)
	}
	if spin || len(l.messages)+len(l.handshakes) > 0 {
		return now
	}
	return l.governor.Due()
}

func (p *process) shed(now mono.Time, before shedding.Share) {
	share := p.load.governor.Share()
	if share == before {
		return
	}
	if share.Step() != before.Step() {
		p.host.logf("%s gives up %v", p.host.Name, share.Step())
	}
	for _, s := range p.shards {
		s.Shed(now, share)
	}
}

// Contended is never true, since each simulated relay has cores of its own.
func (p shardPool) Contended() bool { return p.load.governor.Contended() }
