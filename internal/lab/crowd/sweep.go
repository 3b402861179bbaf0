package crowd

import (
	"time"

	"trunkline/internal/mono"
)

// How often a member's socket is read. Each visit finds the member's state cold, so visits are most
// of the crowd's cost. Reading late shifts no measurement, only the member's answers; and an answer
// that has a last mile to cross is not late until it would have arrived.
const (
	// While only routine feedback waits, which states the true arrival times, sweeps are relaxed.
	// In a loop of more than crowded members they are further apart.
	// They give way to all else until they are longestSweep apart.
	relaxedSweep     = 50 * time.Millisecond
	longRelaxedSweep = 4 * relaxedSweep
	crowded          = 150
	longestSweep     = 600 * time.Millisecond
	// They also wait while floor notices come closer together than hushSpan, to leave the cores to those.
	hushSpan = 2 * time.Millisecond
	// These bound the sweeps of a member that may have to answer at once.
	watchfulSweep = 30 * time.Millisecond
	eagerSweep    = 2 * time.Millisecond
	// Sweeps fall on multiples of beat, so that a loop wakes seldom and serves many each time.
	beat = 5 * time.Millisecond

	// A member is watchful when its last mile is about to lose a packet: within more packets than a
	// relaxed sweep finds, and for switchSpan after a switch within a keyframe more.
	steadyHorizon = 24
	switchHorizon = 72
	switchSpan    = 250 * time.Millisecond
	// It is alert for alertFor after a loss, or after a packet has queued for longer than longQueue.
	alertFor  = 60 * time.Millisecond
	longQueue = 25 * time.Millisecond
)

// reschedule works out when the member is next due.
func (m *member) reschedule() {
	m.cue = m.nextCue()
	m.playAt = min(m.cue, m.woken, m.down.nextUrgent())
	routine := mono.Never
	switch {
	case m.home == nil || m.home.socket == nil:
		m.playAt = min(m.playAt, m.clientDeadline())
	case !m.home.connected:
		// A handshake that takes long is looked at less often, so that overload does not feed itself.
		wait := min(watchfulSweep, max(eagerSweep, m.swept.Sub(m.home.sentAt)/4))
		m.playAt = min(m.playAt, m.swept.Add(wait), m.clientDeadline())
	case m.sweepInterval() <= watchfulSweep:
		m.playAt = min(m.playAt, m.nextSweep(m.sweepInterval()))
	default:
		m.playAt = min(m.playAt, m.swept.Add(longestSweep))
		routine = m.nextSweep(m.sweepInterval())
	}
	// What is in the member's past already is due at once, and not late.
	m.due = max(m.swept, m.hurried, min(m.playAt, m.up.nextUrgent()))
	m.loop.agenda.move(m.place, m.due)
	m.loop.routine.move(m.routinePlace, routine)
}

func (m *member) sweepInterval() time.Duration {
	switch shape := &m.down.shape; {
	case m.sends:
		return min(watchfulSweep, max(eagerSweep, shape.Delay))
	case m.thin || m.swept < m.alertUntil || shape.Loss > 0 && m.down.untilLoss < m.lossHorizon():
		return min(watchfulSweep, max(eagerSweep, 2*shape.Delay))
	case m.quiet: // its relay may have hung
		return watchfulSweep
	case len(m.loop.members) <= crowded:
		return relaxedSweep
	case shape.Loss > 0 && m.down.untilLoss < 2*m.lossHorizon():
		return relaxedSweep
	case shape.Loss > 0:
		return 2 * relaxedSweep
	}
	return longRelaxedSweep
}

func (m *member) lossHorizon() int {
	if m.swept.Sub(m.switchedAt) < switchSpan {
		return switchHorizon
	}
	return steadyHorizon
}

// nextSweep keeps each member to its own phase. Otherwise a notice, which wakes all together,
// would leave their sweeps in one burst.
func (m *member) nextSweep(interval time.Duration) mono.Time {
	if interval > beat {
		interval = interval.Truncate(beat)
	}
	return m.swept.Add(interval - (time.Duration(m.swept)+m.stagger)%interval)
}
