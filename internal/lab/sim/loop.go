package sim

import (
	"trunkline/internal/backbone/cascade"
	"trunkline/internal/edge/shard"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/schedule"
)

// loop is when a process sleeps, by the rules of the real one.
type loop struct {
	ticks        schedule.Ticks
	attention    schedule.Attention // of its present sleep
	found, woken bool               // since its last turn, packets have come, and one of them a wake-up
	waking       bool               // a wake-up follows each of its control packets
	busy         bool
}

func (p *process) timing() schedule.Timing {
	return shard.Timing(p.load.governor.Limit(), p.loop.busy)
}

func (p *process) noteBusy() {
	p.loop.busy = p.host.Packed || p.load.governor.Busy()
	for _, s := range p.shards {
		s.SetBusy(p.loop.busy)
	}
}

func (p *process) emit(tap cascade.Tap, event feed.Event) {
	if tap == visitorTap {
		return
	}
	_, switched := event.(feed.ActiveSpeakerChanged)
	p.loop.waking = p.loop.waking || switched
	if tap == feedTap {
		p.hub.HandleFeed(p.now(), event)
		return
	}
	if tap == countTap {
		p.hub.HandleCount(event)
		return
	}
	if tap == boardTap {
		p.moderated.see(event)
		return
	}
	p.events = append(p.events, notice{tap, event})
}

// wakeIf ends the sleep if it has at least so much attention.
func (p *process) wakeIf(least schedule.Attention) {
	if p.loop.attention >= least {
		p.wakeSoon()
	}
}

func (p *process) beginTurn() {
	l, now := &p.loop, p.now()
	l.ticks.SetTiming(p.timing())
	if l.woken {
		l.ticks.Woken()
	}
	l.ticks.Turned(now, l.found)
	l.found, l.woken = false, false
}

// sleep follows a turn that asked for the next at a deadline.
func (p *process) sleep(deadline mono.Time) {
	now, sendBy := p.now(), p.load.governor.WakeBy()
	if !p.stall.backbone {
		sendBy = min(sendBy, p.cascade.SendBy(now))
	}
	for _, s := range p.shards {
		sendBy = min(sendBy, s.SendBy())
	}
	if p.hub != nil {
		sendBy = min(sendBy, p.hub.SendBy())
	}
	if deadline > now {
		deadline, p.loop.attention = p.loop.ticks.Sleep(now, deadline, sendBy)
	}
	p.wakeBy(deadline.Add(-p.offset))
}
