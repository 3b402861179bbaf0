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
	// In a loop of more than crowded members, those on plain lines are twice as far apart.
	relaxedSweep = 50 * time.Millisecond
	crowded      = 150
	// These bound the sweeps of a member that may have to answer at once.
	watchfulSweep = 30 * time.Millisecond
	eagerSweep    = 2 * time.Millisecond
	// Sweeps fall on multiples of beat, so that a loop wakes seldom and serves many each time.
	beat = 5 * time.Millisecond

	// A member is watchful when its last mile will lose one of the next lossHorizon packets, which
	// is more than a relaxed sweep finds even with a keyframe in it.
	lossHorizon = 64
	// It is alert for alertFor after a loss, or after a packet has queued for longer than longQueue.
	alertFor  = 100 * time.Millisecond
	longQueue = 25 * time.Millisecond
)

// reschedule works out when the member is next due.
func (m *member) reschedule() {
	m.cue = m.nextCue()
	m.playAt = min(m.cue, m.woken, m.down.nextUrgent())
	switch {
	case m.home == nil || m.home.socket == nil:
		m.playAt = min(m.playAt, m.clientDeadline())
	case !m.home.connected:
		// A handshake that takes long is looked at less often, so that overload does not feed itself.
		wait := min(watchfulSweep, max(eagerSweep, m.swept.Sub(m.home.sentAt)/4))
		m.playAt = min(m.playAt, m.swept.Add(wait), m.clientDeadline())
	default:
		m.playAt = min(m.playAt, m.nextSweep(m.sweepInterval()))
	}
	// What is in the member's past already is due at once, and not late.
	m.due = max(m.swept, min(m.playAt, m.up.nextUrgent()))
	m.loop.agenda.move(m)
}

func (m *member) sweepInterval() time.Duration {
	switch shape := &m.down.shape; {
	case m.sends || m.swept < m.alertUntil:
		return min(watchfulSweep, max(eagerSweep, shape.Delay))
	case m.thin || shape.Loss > 0 && m.down.untilLoss < lossHorizon:
		return min(watchfulSweep, max(eagerSweep, 2*shape.Delay))
	case m.quiet: // its relay may have hung
		return watchfulSweep
	case shape.Loss == 0 && len(m.loop.members) > crowded:
		return 2 * relaxedSweep
	}
	return relaxedSweep
}

// nextSweep keeps each member to its own phase. Otherwise a notice, which wakes all together,
// would leave their sweeps in one burst.
func (m *member) nextSweep(interval time.Duration) mono.Time {
	if interval > beat {
		interval = interval.Truncate(beat)
	}
	next := m.swept.Add(interval - (time.Duration(m.swept)+m.stagger)%interval)
	if m.drainAt > m.swept {
		return min(next, m.drainAt)
	}
	return next
}
