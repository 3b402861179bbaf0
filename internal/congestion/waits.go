package congestion

import (
	"time"

	"trunkline/internal/congestion/sharedlink"
	"trunkline/internal/sys/mono"
)

// A frame leaves for all its viewers at once. On a line that they share, their packets wait for each other long before it
// is full, and the queue is gone again by the next frame. A download's queue stands, and jitter shows in pairs too.
const (
	// briefWait is more than the viewers on a rationed line wait for each other.
	briefWait = 3 * millisecond
	// An access link meets transient queues if one has ended before leastTransient of about its last waitMemory bursts.
	leastTransient = 0.08
	waitMemory     = 48
	// Half as many show that it has neighbours. Their frames may leave at other times for a while, so that counts for neighbourMemory.
	neighbourMemory = 30 * time.Second
)

// waits follows how long the first packet of each burst has waited for others' traffic.
type waits struct {
	ended          float32   // the mean share that found no queue, after one that did
	queued         bool      // the last one did
	metAt          mono.Time // when it last showed neighbours
	bursts, waited uint8     // since the last take, up to waitMemory
}

func (w *waits) take() sharedlink.Signs {
	signs := sharedlink.Signs{Bursts: int(w.bursts), Waited: int(w.waited)}
	w.bursts, w.waited = 0, 0
	return signs
}

// noteWait takes an access link's packet that has arrived right after the one before.
func (m *meter) noteWait(before, packet *record) {
	s, w := &m.spacing, &m.waits
	if before.sent == packet.sent || before.fate != arrived || s.pairs < surePairs {
		return
	}
	wait := min(packet.delay()-m.baseline.delay, packet.arrival-before.arrival)
	queued := wait > briefWait+2*(micros(s.usual.gap)+s.widest)+m.skew
	w.ended -= w.ended / waitMemory
	if w.queued && !queued {
		w.ended += 1.0 / waitMemory
	}
	if w.ended >= leastTransient/2 {
		w.metAt = m.updated
	}
	if w.bursts == waitMemory {
		w.bursts, w.waited = w.bursts/2, w.waited/2
	}
	w.queued, w.bursts = queued, w.bursts+1
	if queued {
		w.waited++
	}
}

// MeetsTransientQueues reports whether packets often wait briefly for others' traffic.
func (m *meter) MeetsTransientQueues() bool { return m.waits.ended >= leastTransient }

// HasNeighbours reports whether other viewers seem to be on the line. They all get their keyframes and replays at one moment.
func (e *estimator) HasNeighbours() bool {
	return e.waits.metAt != 0 && e.updated.Sub(e.waits.metAt) < neighbourMemory
}
