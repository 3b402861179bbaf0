package sim

import (
	"slices"
	"time"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/sys/mono"
)

// What a relay's work costs, fitted to real ones: a twentieth of a core, and a thousandth for each viewer.
// Work is always counted, but takes time only under a throttle.
const (
	wakeCost      = 150 * time.Microsecond // once in each tick of the loop
	linkSendCost  = 10 * time.Microsecond  // once a tick for each peer
	flushCost     = 10 * time.Microsecond  // for sending to a client, once in flushGap at most
	packetCost    = 300 * time.Nanosecond
	receiveCost   = 3 * time.Microsecond // for a packet of a link or a sender
	feedbackCost  = 6 * time.Microsecond
	messageCost   = 20 * time.Microsecond
	handshakeCost = time.Millisecond
	// flushGap is about how long a relay with usualViewers gathers a viewer's packets for.
	flushGap = 20 * time.Millisecond
)

func sendCost(packet []byte) time.Duration {
	return packetCost + time.Duration(len(packet))*time.Nanosecond/2
}

// A simulated crowd is tiny, and what a relay can shed is the work for its viewers. So each client
// costs what several would, as though a relay had usualViewers.
const usualViewers, mostWeight = 100, 25

func clientWeight(s *scenario.Scenario) int {
	attendees, _ := s.Headcount()
	return min(max(usualViewers*len(s.Relays())/max(attendees, 1), 1), mostWeight)
}

// cpu is a host's, over all the lives of its relay.
type cpu struct {
	used   time.Duration
	recent []reading // oldest first
	freeAt mono.Time // when the work so far is done
	quotas []*quota
}

type reading struct {
	at   mono.Time
	used time.Duration
}

// quota is one throttle of one host.
type quota struct {
	each, left       time.Duration
	periodEnd, until mono.Time
	threads          int
}

// noteUse keeps the readings that a throttle refers to.
func (h *host) noteUse() {
	stale := func(r reading) bool { return h.now.Sub(r.at) > scenario.NeedSpan }
	h.cpu.recent = append(slices.DeleteFunc(h.cpu.recent, stale), reading{h.now, h.cpu.used})
}

// throttle holds the host to a share of what it has lately used, until an instant.
func (h *host) throttle(share float64, until mono.Time) {
	h.noteUse()
	first := h.cpu.recent[0]
	cores := share * float64(h.cpu.used-first.used) / float64(max(1, h.now.Sub(first.at)))
	firstPeriod := h.within(scenario.QuotaPeriod)
	h.cpu.quotas = append(h.cpu.quotas, &quota{
		each: time.Duration(cores * float64(scenario.QuotaPeriod)), left: time.Duration(cores * float64(firstPeriod)),
		periodEnd: h.now.Add(firstPeriod), until: until, threads: int(cores) + 1,
	})
}

// spend does work after all earlier work, and returns how long from now that will take.
func (h *host) spend(work time.Duration) time.Duration {
	c := &h.cpu
	c.used += work
	from := max(h.now, c.freeAt)
	for _, q := range c.quotas {
		if from < q.until {
			c.freeAt = max(c.freeAt, h.finish(q, from, work))
		}
	}
	return max(0, c.freeAt.Sub(h.now))
}

// finish returns when a quota lets work be done that begins at an instant.
func (h *host) finish(q *quota, at mono.Time, work time.Duration) mono.Time {
	for work > 0 && at < q.until {
		for at >= q.periodEnd {
			q.periodEnd, q.left = q.periodEnd.Add(scenario.QuotaPeriod), q.each
		}
		run := min(work, q.left, q.periodEnd.Sub(at)*time.Duration(q.threads))
		at, work, q.left = at.Add(run/time.Duration(q.threads)), work-run, q.left-run
		if q.left == 0 {
			stop := audit.Span{From: at, To: max(at, min(q.periodEnd, q.until))}
			h.timeline.Stops, at = append(h.timeline.Stops, audit.Stop{Relay: h.index, Span: stop}), stop.To
		}
	}
	return at
}

// throttled reports whether work takes time now.
func (h *host) throttled() bool {
	return h.now <= h.cpu.freeAt || slices.ContainsFunc(h.cpu.quotas, func(q *quota) bool { return h.now < q.until })
}

// afterWork does something once the process has had the CPU for it, unless it has ended by then.
func (p *process) afterWork(work time.Duration, do func()) {
	wait := p.host.spend(work)
	if wait == 0 {
		do()
		return
	}
	p.host.after(wait, func() {
		if p.host.process == p {
			do()
		}
	})
}

// choreSlice is how much work for clients one turn does, as a real loop flushes only a batch of viewers in each.
const choreSlice = time.Millisecond

// chore is work for a client that has been decided, and what comes of it.
type chore struct {
	work      time.Duration
	begin, do func()
}

// prompt reports whether work for clients is done at once, as it is without a throttle.
func (p *process) prompt(queue []chore) bool { return len(queue) == 0 && !p.host.throttled() }

// addChore takes the cost of something for one real client.
func (p *process) addChore(queue *[]chore, work time.Duration, do func()) {
	p.addLateChore(queue, work, func() {}, do)
}

// addLateChore also calls begin, in the turn that takes the chore from its queue.
func (p *process) addLateChore(queue *[]chore, work time.Duration, begin, do func()) {
	work *= time.Duration(p.host.clientWeight)
	if p.prompt(*queue) {
		begin()
		p.afterWork(work, do)
	} else {
		*queue = append(*queue, chore{work, begin, do})
	}
}

// doChores gives a slice each to flushes, messages and handshakes, as their goroutines would share the CPU.
// The links are served between slices, and the shards flush nobody until all their flushes are done.
func (p *process) doChores() {
	p.doSlice(&p.load.messages, max(choreSlice, p.timing().Slice))
	before := len(p.chores)
	p.doSlice(&p.chores, choreSlice)
	p.load.flushes = max(0, p.load.flushes-before+len(p.chores))
	p.doSlice(&p.load.handshakes, choreSlice)
}

func (p *process) doSlice(queue *[]chore, slice time.Duration) {
	for left := slice; len(*queue) > 0; *queue = (*queue)[1:] {
		next := &(*queue)[0]
		if next.work > left {
			next.work -= left
			p.host.spend(left)
			return
		}
		left -= next.work
		next.begin()
		p.afterWork(next.work, next.do)
	}
}
