package link

import (
	"time"

	"trunkline/internal/sys/mono"
)

// A link that minds its peer asks after it whenever it has been silent for askGap, and learns how late the answers come.
// So it can tell long before the lease is over that a punctual peer has stopped. It counts questions and not time,
// since a stop of this end is no news of the other.
const (
	askGap = 20 * time.Millisecond
	// A stop shorter than LeastStop freezes no picture, so a false alarm would do more harm than the stop.
	LeastStop = 200 * time.Millisecond
	// A peer has stopped when it is lateFactor times as late as it has been. That counts half for each lateSpan since.
	lateFactor = 4
	lateSpan   = 30 * time.Second
	// learnSpan is how long a peer is minded before anything is known of it.
	learnSpan = 2500 * time.Millisecond
)

type keepAlive struct {
	since             mono.Time // zero while it is off
	asks              int       // that have had no answer
	firstAsk, lastAsk mono.Time
	latest            time.Duration // of any answer
	latestAt          mono.Time
}

func (m *keepAlive) lateness(now mono.Time) time.Duration {
	return m.latest >> max(0, now.Sub(m.latestAt)/lateSpan)
}

// SetKeepAlive says whether Stopped is wanted.
func (l *Link) SetKeepAlive(now mono.Time, on bool) {
	if !on {
		l.keepAlive.since = 0
	} else if l.keepAlive.since == 0 {
		l.keepAlive.since, l.due = now, 0
	}
}

// Stopped reports whether a peer that is minded has been silent for much longer than is like it.
func (l *Link) Stopped(now mono.Time) bool {
	m := &l.keepAlive
	unanswered := time.Duration(m.asks) * askGap
	return now >= l.askDue() && now.Sub(m.since) >= learnSpan && unanswered >= max(LeastStop, lateFactor*m.lateness(now))
}

// askDue is when the peer is next to be asked after.
func (l *Link) askDue() mono.Time {
	if l.keepAlive.since == 0 || l.lease() > Lease {
		return mono.Never
	}
	return max(l.heard, l.keepAlive.lastAsk).Add(askGap)
}

// asks reports whether the control packet that leaves now is to ask after the peer.
func (l *Link) asks(now mono.Time) bool {
	if m := &l.keepAlive; now >= l.askDue() {
		m.asks++
		if m.asks == 1 {
			m.firstAsk = now
		}
		m.lastAsk = now
		return true
	}
	return l.heard != 0 && now.Sub(l.heard) >= l.suspectAfter()
}

// hear takes the arrival of any packet.
func (m *keepAlive) hear(arrived mono.Time) {
	if late := arrived.Sub(m.firstAsk); m.asks > 0 && late > m.lateness(arrived) {
		m.latest, m.latestAt = late, arrived
	}
	m.asks = 0
}
