package shard

import (
	"math"
	"slices"
	"time"

	"trunkline/internal/sys/mono"
)

// The system shares cores by thread, whatever each has to do. So a relay that queues for them asks for a share by its clients,
// for more until it has sent a new speaker's first picture, and for less while the others have yet to.
// With no core to spare, it saves its clients' views only after that.
// journal/a-burst-goes-first.md has what each gains.

const (
	// Each step of priority is stepWeight times the share of a core. A thread gets up to loadSteps for its clients beyond
	// lightClients, and pressedSteps more in a burst. With many more, relays that have yet to hear of the speaker starve.
	stepWeight              = 1.25
	lightClients            = fullClients / 2
	loadSteps, pressedSteps = 6, 4
	// The last relay sets the wait, so one that is still pressed takes lateSteps more for each lateSpan after the first.
	lateSteps = 2
	lateSpan  = 30 * time.Millisecond
	// mostSteps is what the systemd unit allows.
	mostSteps = 10
	// One that has finished takes pressedSteps fewer until yieldFor into the burst.
	yieldFor = 200 * time.Millisecond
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
	if steps := l.economy.burstSteps(now.Sub(l.burstAt), l.shard.Pressed(now)); steps != l.steps {
		p := l.pool
		p.mu.Lock()
		defer p.mu.Unlock()
		l.steps = steps
		p.weigh()
	}
}

// burstSteps is what a loop adds to its priority, so long after its last burst began.
func (e economy) burstSteps(age time.Duration, pressed bool) int {
	switch {
	case e.queues && pressed:
		return pressedSteps + lateSteps*max(0, int(age/lateSpan)-1)
	case e.queues && age < yieldFor:
		return -pressedSteps
	}
	return 0
}

// rests reports whether the loops wake less often, so long after a burst began. That leaves the machine more for the next.
func (e economy) rests(age time.Duration) bool { return e.busy && e.queues && age > savesWait }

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
	steps += slices.MaxFunc(p.loops, func(a, b *loop) int { return a.steps - b.steps }).steps
	steps = min(max(steps, 0), mostSteps)
	if steps != p.steps && p.prefer != nil {
		p.steps = steps
		p.prefer(steps)
	}
}
