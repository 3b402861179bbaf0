package mesh

import (
	"time"

	"trunkline/internal/sys/mono"
)

// waitSpan is how long a relay's links have the long lease after it has waited for a core for stopGap.
const waitSpan = 5 * time.Second

// waits follows a relay's long waits for a core. One of them tells of the next sooner than a mean does.
type waits struct {
	ranAt  mono.Time
	queued time.Duration // Config.Queued then
	until  mono.Time
}

// watchWaits comes before any link is judged. A wait stretches the links as of its start, since it is no news of their peers.
func (h *health) watchWaits(now mono.Time) {
	w := &h.detector.lag.waits
	if h.config.Queued == nil || now == w.ranAt {
		return
	}
	ranAt, queued := w.ranAt, h.config.Queued()
	wait := min(now.Sub(ranAt), queued-w.queued)
	w.ranAt, w.queued = now, queued
	if ranAt != 0 && wait >= stopGap {
		w.until = now.Add(waitSpan)
		h.stretchLinks(ranAt, now)
	}
}

// stretchLinks gives the links that were alive at an instant the lease that the relay needs now.
func (h *health) stretchLinks(alive, now mono.Time) {
	for _, p := range h.peers {
		p.Link.SetHalting(alive, h.detector.lag.halts || now < h.detector.lag.waits.until)
	}
}
