package crowd

import (
	"time"

	"trunkline/internal/sys/mono"
)

// When a member's socket is read. Reading late shifts no measurement, only the member's answers; and
// an answer that has a last mile to cross is not late until it would have arrived.
const (
	// While only routine feedback waits, a member is swept when that would reach its relay, and at
	// least every relaxedSweep. Such sweeps give way to all else.
	relaxedSweep = 60 * time.Millisecond
	// A loop that comes behindBy late to one is behind. A member with nothing to report may then wait as long again.
	behindBy = 8 * time.Millisecond
	// longestSweep is more than any member's clock can be behind its next sweep.
	longestSweep = 600 * time.Millisecond
	// These bound the sweeps of a member that may have to answer at once.
	watchfulSweep = 30 * time.Millisecond
	eagerSweep    = 2 * time.Millisecond
	// A sender's fall on multiples of beat, at a phase of their own within staggerSpan.
	beat        = 5 * time.Millisecond
	staggerSpan = 200 * time.Millisecond
	// quietSpan without a datagram may mean that the relay has hung, so the client's timers must be on time.
	quietSpan = 100 * time.Millisecond

	// A member is watchful when its last mile is about to lose a packet: within more packets than a
	// relaxed sweep finds, and for switchSpan after a switch within a keyframe more.
	steadyHorizon = 29
	switchHorizon = 77
	switchSpan    = 250 * time.Millisecond
	// It is alert for alertFor after a loss, or after a packet has queued for longer than longQueue. A loss
	// shows only with its stream's next packet, which may be a slow frame and a relay's visit later.
	alertFor  = 150 * time.Millisecond
	longQueue = 25 * time.Millisecond
)

// reschedule works out when the member is next due.
func (m *member) reschedule() {
	m.cue = m.nextCue()
	mayAsk := min(m.cue, m.woken, m.down.nextUrgent())
	m.playAt, m.sweepAt = mayAsk, mono.Never
	switch {
	case m.home == nil || m.home.socket == nil:
		m.playAt = min(m.playAt, m.clientDeadline())
	case !m.home.connected:
		// A handshake that takes long is looked at less often, so that overload does not feed itself.
		wait := min(watchfulSweep, max(eagerSweep, m.swept.Sub(m.home.sentAt)/4))
		if m.sends || m.former != nil { // a request follows the handshake
			wait = eagerSweep
		}
		m.playAt = min(m.playAt, m.swept.Add(wait), m.clientDeadline())
	default:
		if interval := m.watchInterval(); interval > 0 {
			m.playAt = min(m.playAt, m.nextSweep(interval))
		} else if m.down.shape.Loss > 0 {
			m.playAt = min(m.playAt, m.nearLossAt())
		}
		if m.swept.Sub(m.heard) >= quietSpan {
			m.playAt = min(m.playAt, m.clientDeadline())
		}
		if way := m.up.delay(m.swept) + m.up.shape.Jitter; !m.sends && m.client != nil {
			m.sweepAt = min(m.swept.Add(relaxedSweep), m.clientDeadline().Add(way))
			m.sweepBy = min(m.swept.Add(2*relaxedSweep), m.client.QuietUntil().Add(way))
		}
	}
	// One that was hurried plays its media after the others, but whatever may need a request keeps its turn.
	// What is in the member's past already is due at once, and not late.
	if due := max(m.swept, min(max(m.hurried, m.playAt), mayAsk, m.up.nextUrgent())); due != m.due {
		m.due = due
		m.loop.agenda.move(m.number, due)
	}
	m.loop.routine.move(m.number, min(m.sweepAt, m.up.next()))
}

// mayGiveWay reports whether the loop is behind, and the member's sweep is not needed yet.
func (m *member) mayGiveWay(now mono.Time) bool {
	return now.Sub(m.sweepAt) >= behindBy && m.sweepBy > m.sweepAt
}

// watchInterval is how often a member that may have to answer at once is swept, or else zero.
func (m *member) watchInterval() time.Duration {
	switch shape := &m.down.shape; {
	case m.sends:
		return min(watchfulSweep, max(eagerSweep, shape.Delay))
	case m.thin || m.swept < m.alertUntil || m.onLine() && m.office.shape(m.swept).Loss > 0 || shape.Loss > 0 && m.down.untilLoss < m.lossHorizon():
		return min(watchfulSweep, max(eagerSweep, 2*m.down.delay(m.swept)))
	}
	return 0
}

func (m *member) lossHorizon() int {
	if m.swept.Sub(m.switchedAt) < switchSpan {
		return switchHorizon
	}
	return steadyHorizon
}

// nearLossAt is when the packets before the last mile's next loss may have come. A routine sweep
// is sooner, unless the loop is behind, and a request for repair must not wait for that.
func (m *member) nearLossAt() mono.Time {
	return m.swept.Add(relaxedSweep + relaxedSweep*time.Duration(m.down.untilLoss-m.lossHorizon())/steadyHorizon)
}

// nextSweep keeps each sender to its own phase. An attendee gets one from its feedback.
func (m *member) nextSweep(interval time.Duration) mono.Time {
	if at := m.swept.Add(interval); !m.sends {
		if mono.Time(interval) > 2*m.loop.grid {
			return m.loop.gridBefore(at) // early, never late
		}
		return at
	}
	if interval > beat {
		interval = interval.Truncate(beat)
	}
	return m.swept.Add(interval - (time.Duration(m.swept)+m.stagger)%interval)
}
