package mesh

import (
	"time"

	"trunkline/internal/backbone/link"
	"trunkline/internal/sys/mono"
)

const (
	// A relay's links outlast waitFactor times its longest wait for a core. That counts half for each waitSpan since.
	waitFactor = 3
	waitSpan   = 5 * time.Second
)

// waits follows how long a relay has had to wait for a core. One wait tells of the next sooner than a mean does.
type waits struct {
	ranAt     mono.Time
	queued    time.Duration // Config.Queued then
	longest   time.Duration
	longestAt mono.Time
}

func (w *waits) recent(now mono.Time) time.Duration {
	return w.longest >> (now.Sub(w.longestAt) / waitSpan)
}

// watchWaits comes before any link is judged. A wait stretches the links as of its start, since it is no news of their peers.
func (m *Mesh) watchWaits(now mono.Time) {
	w := &m.stutter.waits
	if m.config.Queued == nil || now == w.ranAt {
		return
	}
	ranAt, queued := w.ranAt, m.config.Queued()
	wait := min(now.Sub(ranAt), queued-w.queued, link.LongestLease)
	w.ranAt, w.queued = now, queued
	if ranAt != 0 && wait >= max(stopGap, w.recent(now)) {
		w.longest, w.longestAt = wait, now
		m.stretchLinks(ranAt, now)
	}
}

// stretchLinks gives the links that were alive at an instant the lease that the relay needs now.
func (m *Mesh) stretchLinks(alive, now mono.Time) {
	lease := max(m.stutter.tolerance(), waitFactor*m.stutter.waits.recent(now))
	for _, p := range m.peers {
		p.Link.SetLease(alive, lease)
	}
}
