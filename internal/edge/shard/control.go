package shard

import (
	"time"

	"trunkline/internal/sys/schedule"
)

// The first loop reads the port, and runs the cascade, the Node and the session store for every shard's clients. On a large relay
// that fills it at each change of speaker. So there it gives its shard a goroutine of its own, and becomes a control loop with no clients.

const (
	// controlFrom is how many shards must be full for that.
	controlFrom = 3
	// controlTick is short, since every shard waits for it, and its wakes are shared by many clients.
	controlTick = 3 * time.Millisecond
	// With no pictures to go first, saves wait only for controlPatience.
	controlPatience = 10 * time.Millisecond
)

// wantsControl needs the mutex. It leaves a core for another shard too.
func (p *Pool) wantsControl() bool {
	return !p.controlled && len(p.loops) >= controlFrom && len(p.loops)+2 <= p.config.Shards
}

// vacateFirst runs on the first loop, between its tasks. An empty shard takes the first one's place, for the port and the Governor.
func (p *Pool) vacateFirst() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed {
		return
	}
	on, err := schedule.StartOn(p.config.Loop.Host())
	if err != nil {
		p.config.Log.Warn("cannot start another shard", "error", err)
		return
	}
	moved, control := p.loops[0], newLoop(p, p.config.Loop)
	control.control, p.port.loop = true, control
	moved.first, moved.own, moved.unshare = false, on, moved.remove
	moved.remove = on.Add(moved.taskOf(on))
	p.loops = append([]*loop{control}, p.loops...)
	p.cores = min(p.cores, float64(p.config.Shards-1))
	moved.adopt(p.economy)
	control.adopt(p.economy)
}

func (l *loop) timing() schedule.Timing {
	timing := l.economy.timing()
	if l.control && !timing.Scarce {
		timing.Tick, timing.Patience = controlTick, controlPatience
	}
	return timing
}
