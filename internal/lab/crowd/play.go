package crowd

import (
	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/netem"
	"trunkline/internal/lab/witness"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/udp"
	"trunkline/protocol"
)

// visit serves a member that is due.
func (m *member) visit(now mono.Time) {
	m.loop.lags.AddDuration(m.lag, now.Sub(m.due))
	if m.playAt <= now && !m.hurry(now) {
		m.playOnSocket(now)
	}
	m.answer(now)
}

// hurry answers a notice to all without first playing the media that waits in the socket, which for a
// whole crowd at once would take longer than the switch. The notice is recorded later, in its turn.
func (m *member) hurry(now mono.Time) bool {
	p := m.down.firstUrgent()
	if p == nil || p.at > now || p.kind != text || p.message.Full ||
		p.message.Type != protocol.Floor && p.message.Type != protocol.Sources ||
		p.call != m.home || !p.call.connected || m.phase != present || m.cue <= p.at {
		return false
	}
	behind := m.clock
	m.hurried = now
	m.clock = max(behind, p.at)
	if p.message.Type == protocol.Floor {
		m.switchedAt = p.at
	}
	m.role.answerAhead(p.message)
	m.clock, p.answered = behind, true
	return true
}

// sweep serves a member that is not due yet.
func (m *member) sweep(now mono.Time) {
	if m.mayGiveWay(now) {
		m.sweepAt = m.sweepBy
		m.loop.routine.move(m.number, min(m.sweepAt, m.up.next()))
		return
	}
	if m.sweepAt <= now {
		m.playOnSocket(now)
	}
	m.answer(now)
}

// playOnSocket is play for a member whose socket costs a system call to read, and so is not read for a timer that media has put off.
func (m *member) playOnSocket(now mono.Time) {
	m.play(now)
	if m.heard == now && m.client != nil && m.home != nil && m.home.connected && !m.sends {
		m.client.AdvanceBefore(m.clock, m.clock.Add(relaxedSweep))
	}
}

func (m *member) answer(now mono.Time) {
	for m.up.next() <= now {
		m.emit(m.up.take(), now)
	}
	m.loop.writer.Flush()
	m.reschedule()
}

// play moves the member's clock up to now at least, through all that has happened to it since it last ran.
func (m *member) play(now mono.Time) {
	m.warm()
	m.swept = now
	warm := m.onLine() || m.down.next() != mono.Never
	if warm {
		m.warmMedia()
	}
	if m.onLine() {
		m.readOffice(now)
	} else if m.former != nil {
		m.readBoth(now)
	} else if c := m.home; c != nil && c.socket != nil {
		if c.connected && !m.sends {
			// All that will reach it within its last mile's delay has been sent, so need not be copied to wait.
			now = now.Add(m.down.shape.Delay)
		}
		for more := true; more && !c.hungUp; more = m.loop.reader.More() {
			runs := m.loop.reader.ReadGRO(c.socket)
			if len(runs) > 0 && !warm {
				warm = true
				m.warmMedia()
			}
			for i := range runs {
				if !m.loop.foreign(c, runs[i].Remote) {
					m.heard = m.swept
					m.offerRun(c, &runs[i], now)
				}
			}
		}
	}
	m.runUntil(now)
	m.clock = max(m.clock, now)
	if m.woken != mono.Never && m.client != nil {
		m.client.Advance(m.clock)
	}
	m.woken = mono.Never
	m.session.Tick(m.clock)
	if m.phase == present {
		m.role.tick()
	}
	m.survey()
}

// offerRun offers datagrams that the relay sent at one instant. On a plain line, the first brings the member's clock there for all.
func (m *member) offerRun(c *call, run *udp.Segments, now mono.Time) {
	at := audit.FromMono(run.At)
	together := m.down.plain && c.connected && c.flow == nil && at.Add(c.mediaDetour) <= now
	m.offer(c, at, run.Next(), now)
	for len(run.Data) > 0 {
		packet := run.Next()
		if !together || c.witness == nil || c.hungUp {
			m.offer(c, at, packet, now)
			continue
		}
		if offer := m.describe(c, at, packet); offer != nil {
			c.witness.Offered(offer)
			m.client.HandleDatagram(c.id, packet, m.clock, m.clock)
		}
	}
}

// describe returns what the witness is to know of a datagram, if that is delivered at once. It is valid until the next call.
// It is nil for a packet of another connection, which has no place on this last mile.
func (m *member) describe(c *call, at mono.Time, packet []byte) *witness.Offer {
	offer := &m.loop.offer
	*offer = witness.Offer{} // a literal with fields would be built aside and copied, which stalls
	offer.At, offer.Bytes, offer.Outcome = at, len(packet), netem.Delivered
	if !c.layout.describe(offer, packet) {
		c.witness.Stray(at, offer.SSRC)
		return nil
	}
	return offer
}

// offer puts a datagram from the relay on the last mile.
func (m *member) offer(c *call, at mono.Time, packet []byte, now mono.Time) {
	m.offerAfter(m.crossLine(c, at, packet), c, at, packet, now)
}

// offerAfter is offer for a datagram whose fate on the shared line, if there is one, is known.
func (m *member) offerAfter(fate netem.Fate, c *call, at mono.Time, packet []byte, now mono.Time) {
	packet, left, inTurn := c.flow.Unwrap(packet)
	if !inTurn {
		return
	}
	passable := m.down.shape.Reorder > 0 || m.office != nil && m.office.shape(at).Reorder > 0
	var offer *witness.Offer
	if c.witness != nil && !c.hungUp {
		offer = m.describe(c, at, packet)
		if offer == nil {
			return
		}
	}
	onLine := fate.Outcome != netem.Delivered
	if !onLine {
		fate = then(fate, m.down.sendOwn(fate.At, packet))
	}
	if offer != nil {
		offer.Outcome, offer.OnLine, offer.Passable, offer.Early, offer.Left = fate.Outcome, onLine, passable, !c.connected, left
		c.witness.Offered(offer)
	}
	if fate.Outcome != netem.Delivered || fate.Queued > longQueue {
		m.alertUntil = at.Add(alertFor)
	}
	switch arrives := fate.At.Add(c.mediaDetour); {
	case fate.Outcome != netem.Delivered:
	case arrives > now || fate.Twice || passable:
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
			m.client.Advance(m.clock)
			if m.clientDeadline() <= m.clock {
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
	case p.kind == binaryMessage:
		m.handleMessage(c, p.data)
	case p.kind == ping:
		p.at = m.up.signal(p.at, c.detour, &c.lastUp)
		m.up.put(p)
	case p.kind == closing:
		m.session.Died(m.clock, &c.Call)
		m.client.HandleClosed(c.id, p.why, m.clock)
	default:
		if p.message.Type == protocol.Answer && p.message.SDP != "" {
			c.layout = readLayout(p.message.SDP)
		}
		m.link.answered = true
		m.session.Received(m.clock, &c.Call, p.message)
		if a, watches := m.role.(*attendee); watches && p.message.Reason == protocol.Full && m.phase == present && (m.home == nil || m.home == c && !c.connected) {
			a.turnedAway()
		}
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
