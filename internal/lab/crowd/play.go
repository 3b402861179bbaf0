package crowd

import (
	"container/heap"
	"time"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/netem"
	"trunkline/internal/lab/witness"
	"trunkline/internal/mono"
	"trunkline/protocol"
)

// How often a member's socket is read. Reading late shifts no measurement, only the member's
// answers; and an answer that has a last mile to cross is not late until it would have arrived.
const (
	relaxedSweep = 50 * time.Millisecond // only feedback waits, which states the true arrival times
	shapedSweep  = 30 * time.Millisecond // the most, on a line that loses or queues packets
	// switchSweep keeps the backlog short around a switch, so that reading it does not hold up the new view.
	switchSweep = 10 * time.Millisecond
	eagerSweep  = 2 * time.Millisecond
	// alertFor is how long after a loss a member is swept twice as often, to ask for it on time.
	alertFor = 150 * time.Millisecond
)

// sweepInterval is the time from a connected member's last sweep to its next.
func (m *member) sweepInterval() time.Duration {
	switch shape := m.down.shape; {
	case m.sends || m.swept < m.alertUntil:
		return min(shapedSweep, max(eagerSweep, shape.Delay))
	case shape.Loss > 0 || shape.Capacity > 0:
		return min(shapedSweep, max(eagerSweep, 2*shape.Delay))
	case m.switchDue:
		return switchSweep
	}
	return relaxedSweep
}

// visit serves a member that is due.
func (m *member) visit(now mono.Time) {
	m.lag.AddDuration(now.Sub(m.due))
	if m.playAt <= now {
		m.play(now)
	}
	for m.up.next() <= now {
		m.emit(m.up.take())
	}
	m.loop.writer.Flush()
	m.reschedule()
}

// play moves the member's clock up to now, through all that has happened to it since it last ran.
func (m *member) play(now mono.Time) {
	m.swept = now
	if c := m.home; c != nil && c.socket != nil {
		for more := true; more && !c.hungUp; more = m.loop.reader.More() {
			for _, packet := range m.loop.reader.Read(c.socket) {
				m.offer(c, audit.FromMono(packet.At), packet.Data, now)
			}
		}
	}
	m.runUntil(now)
	if m.clock = max(m.clock, now); m.woken != mono.Never && m.client != nil {
		m.client.Advance(m.clock)
	}
	m.woken = mono.Never
	m.session.Tick(m.clock)
	if m.phase == present {
		m.role.tick()
	}
}

// offer puts a datagram from the relay on the last mile.
func (m *member) offer(c *call, at mono.Time, packet []byte, now mono.Time) {
	fate := m.down.send(at, packet)
	if c.witness != nil && !c.hungUp {
		offer := witness.Offer{At: at, Bytes: len(packet), Outcome: fate.Outcome}
		c.layout.describe(&offer, packet)
		c.witness.Offered(&offer)
	}
	switch arrives := fate.At.Add(c.detour); {
	case fate.Outcome != netem.Delivered:
		m.alertUntil = at.Add(alertFor)
	case arrives > now || fate.Twice || m.down.shape.Reorder > 0:
		m.putDatagram(&m.down, c, fate, packet)
	default: // nothing can pass it, so it needs no copy
		m.runUntil(arrives)
		m.clock = max(m.clock, arrives)
		m.handleDatagram(c, packet)
	}
}

func (m *member) handleDatagram(c *call, packet []byte) {
	if !c.hungUp {
		m.client.HandleDatagram(c.id, packet, m.clock, m.clock)
	}
}

// runUntil goes through the arrivals, the script and the client's timers, in the order of their instants.
func (m *member) runUntil(until mono.Time) {
	for {
		arrival, timer := m.down.next(), m.clientDeadline()
		first := min(arrival, m.cue, timer)
		if first > until {
			return
		}
		switch m.clock = max(m.clock, first); first {
		case arrival:
			m.arrive(m.down.take())
		case m.cue:
			m.act()
			m.cue = m.nextCue()
		default:
			if m.client.Advance(m.clock); m.clientDeadline() <= m.clock {
				m.clock++ // a timer that is set for the present must not stop the clock
			}
		}
	}
}

func (m *member) arrive(p parcel) {
	switch c := p.call; {
	case p.kind == datagram:
		m.handleDatagram(c, p.data)
		m.loop.spare = append(m.loop.spare, p.data)
		return
	case c.hungUp:
	case p.kind == closing:
		m.client.HandleClosed(c.id, p.why, m.clock)
	default:
		if p.message.Type == protocol.Answer {
			c.layout = readLayout(p.message.SDP)
		}
		m.session.Received(m.clock, &c.Call, p.message)
		m.client.HandleMessage(c.id, p.message, m.clock)
	}
	m.cue = m.nextCue()
}

func (m *member) clientDeadline() mono.Time {
	if m.client == nil {
		return mono.Never
	}
	return m.client.Deadline()
}

// reschedule works out when the member is next due.
func (m *member) reschedule() {
	m.cue = m.nextCue()
	m.playAt = min(m.cue, m.woken, m.down.nextSignal())
	switch {
	case m.home != nil && m.home.connected:
		m.playAt = min(m.playAt, m.swept.Add(m.sweepInterval()))
	case m.home != nil:
		m.playAt = min(m.playAt, m.swept.Add(eagerSweep), m.clientDeadline())
	default:
		m.playAt = min(m.playAt, m.clientDeadline())
	}
	// What is in the member's past already is due at once, and not late.
	m.due = max(m.swept, min(m.playAt, m.up.next()))
	heap.Fix(&m.loop.agenda, m.place)
}
