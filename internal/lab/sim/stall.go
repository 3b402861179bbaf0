package sim

import (
	"bytes"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/wire"
	"trunkline/internal/lab/audit"
	"trunkline/internal/sys/mono"
)

// A stall lasts from shortestStall to longestStall, and is as likely in each order of magnitude.
// The longest outlasts everything that a relay remembers.
const shortestStall, longestStall = time.Millisecond, 40 * time.Second

// step is where in a turn a relay stalls. A scenario's pause comes only between two turns.
type step int

const (
	afterReading step = iota // the links' packets are taken in, and nothing is done about them yet
	beforeShards             // the cascade has spoken, and the shards have not heard
	// beforeSending is ahead of any one packet. All that the turn decides has then been decided by the clock as it
	// was, so this is also a stall between reading the clock and any later step.
	beforeSending
	steps
)

// stall is a relay's next or present stop, under Options.StallEvery. It holds the whole process, or the backbone alone.
type stall struct {
	due      mono.Time
	at       step
	backbone bool
	holding  bool
	held     []func()
}

// stallsAt starts the stall that is due at this step, and reports whether it holds the whole process.
func (p *process) stallsAt(here step) bool {
	h, s := p.host, &p.stall
	if h.StallEvery == 0 || s.holding || h.timeline.Start == 0 || h.now >= h.timeline.Start.Add(h.scenario.Duration) {
		return false
	}
	if s.due == 0 {
		s.due, s.at = h.now.Add(h.within(2*h.StallEvery)), step(h.random.IntN(int(steps)))
	}
	if h.now < s.due || here != s.at || here == beforeSending && h.random.IntN(4) > 0 {
		return false
	}
	length := h.anyLength(shortestStall, longestStall)
	whole := h.random.IntN(2) == 0
	s.holding, s.backbone = true, !whole
	h.timeline.Stalls = append(h.timeline.Stalls, audit.Stop{Relay: h.index, Span: audit.Span{From: h.now, To: h.now.Add(length)}})
	if whole {
		p.pauses++
	}
	h.logf("%s stalls for %v at step %d; its backbone alone: %t", h.Name, length, here, !whole)
	h.after(length, func() {
		held := s.held
		*s = (stall{})
		if whole {
			p.pauses--
		}
		for i := 0; i < len(held) && h.process == p; i++ {
			held[i]()
		}
		p.wakeSoon()
	})
	return whole
}

func (p *process) transmit(to cluster.RelayID, packet []byte) {
	h := p.host
	work, wakes := sendCost(packet), p.loop.waking && wire.TypeOf(packet) == wire.Control || wire.TypeOf(packet) == wire.WakeUp
	if h.now >= p.sentUntil[to] {
		p.sentUntil[to], work = p.load.tickEnds, work+linkSendCost
	}
	p.stallsAt(beforeSending)
	if !p.stall.holding && !h.throttled() { // as nearly always, so it spares the copy
		h.spend(work)
		h.network.send(h, h.byID[to], packet, wakes)
		return
	}
	packet = bytes.Clone(packet)
	send := func() { p.afterWork(work, func() { h.network.send(h, h.byID[to], packet, wakes) }) }
	if p.stall.holding {
		p.stall.held = append(p.stall.held, send)
	} else {
		send()
	}
}
