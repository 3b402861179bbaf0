package shard

import (
	"math"
	"slices"
	"time"

	"trunkline/internal/sys/mono"
)

// The system shares cores by thread, whatever each has to do. So a relay that queues for them asks for a share by its clients,
// and for more until it has sent a new speaker's first picture. With no core to spare, it saves its clients' views only after that.
// journal/a-burst-goes-first.md has what each gains.

const (
	// Each step of priority is stepWeight times the share of a core. A thread gets up to loadSteps for its clients beyond
	// lightClients, and pressedSteps more in a burst. With many more, relays that have yet to hear of the speaker starve.
	stepWeight              = 1.25
	lightClients            = fullClients / 2
	loadSteps, pressedSteps = 6, 4
	// savesWait lets the farthest relay on the machine hear of the speaker, and send the picture too.
	savesWait = 300 * time.Millisecond
)

// SetPrefer gives the pool a way to raise the process's priority by so many steps. prefer must not block.
func (p *Pool) SetPrefer(prefer func(steps int)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.prefer = prefer
}

// followBurst is called before a turn's flushes, and after them.
func (l *loop) followBurst(now mono.Time) {
	if at := l.shard.BurstAt(); at != l.burstAt {
		l.burstAt = at
		if l.economy.crowded && l.first {
			l.schedule.Postpone(at.Add(savesWait))
		}
	}
	if pressed := l.economy.queues && l.shard.Pressed(now); pressed != l.pressed {
		p := l.pool
		p.mu.Lock()
		defer p.mu.Unlock()
		l.pressed = pressed
		p.weigh()
	}
}

// weigh needs the mutex.
func (p *Pool) weigh() {
	steps := 0
	if p.economy.queues {
		clients := float64(p.attached())
		if !p.economy.oneThread() {
			clients /= float64(len(p.loops))
		}
		steps = min(int(math.Round(math.Log(max(clients/lightClients, 1))/math.Log(stepWeight))), loadSteps)
	}
	if slices.ContainsFunc(p.loops, func(l *loop) bool { return l.pressed }) {
		steps += pressedSteps
	}
	if steps != p.steps && p.prefer != nil {
		p.steps = steps
		p.prefer(steps)
	}
}
