package congestion

import (
	"math"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

// Random loss and a link that overflows look alike in any average, but not to a train: a link that has
// no room cuts it off, and random loss does not. So losses only raise a doubt, and a train settles it.
const (
	// Losses raise a doubt when lossRuns more runs of them have come than are excused, over at least lossSpan.
	lossRuns = 4
	lossSpan = 60 * millisecond
	// Unless they are plainLoss of the packets, twice as many runs are needed.
	plainLoss = 0.15
	// A dense or lossy stream has more chances. It needs one more run for each runRate of it, and each runExcuse.
	runRate   = 4 * units.Mbps
	runExcuse = 0.1
	// Each arrival excuses leastExcuse of a run. After a false alarm that is twice what it was, or twice what has been seen,
	// up to mostExcuse, and
	// it fades with the time constant excuseMemory.
	leastExcuse  = 0.02
	mostExcuse   = 0.25
	excuseMemory = time.Minute
)

// losses follows the runs of lost packets. It is a CUSUM test.
type losses struct {
	next        int64   // the first packet that has not been counted
	runs        float64 // beyond those that are excused
	first, last int64   // the losses since runs was zero
	excuse      float64 // beyond leastExcuse, at excusedAt
	excusedAt   mono.Time
}

func (l *losses) excused(now mono.Time) float64 {
	return leastExcuse + l.excuse*math.Exp(-float64(now.Sub(l.excusedAt))/float64(excuseMemory))
}

// count reads the packets that have been reported since it was last called.
func (l *losses) count(now mono.Time, h *history, most float64) {
	excuse := l.excused(now)
	for i := max(l.next, h.oldest+1); i <= h.newest; i++ {
		switch packet := h.at(i); {
		case packet.probe || packet.fate == unreported:
		case packet.fate != lost:
			l.runs = max(0, l.runs-excuse)
		case l.runs == 0:
			l.runs, l.first, l.last = 1, i, i
		default:
			if l.last = i; h.at(i-1).fate != lost {
				l.runs = min(l.runs+1, most)
			}
		}
	}
	l.next = max(l.next, h.newest+1)
}

// restart forgets the losses so far, and those among the packets in flight.
func (l *losses) restart(h *history) { l.runs, l.next = 0, h.next }

// acquit takes the losses so far for random ones.
func (l *losses) acquit(now mono.Time, h *history, alarmed bool) {
	var runs, arrivals float64
	for i := h.oldest + 1; i <= h.newest; i++ {
		if packet := h.at(i); packet.fate == arrived {
			arrivals++
		} else if packet.fate == lost && !packet.probe && h.at(i-1).fate != lost {
			runs++
		}
	}
	excuse := l.excused(now)
	if alarmed {
		excuse *= 2
	}
	l.excuse, l.excusedAt = min(max(excuse, 2*runs/max(1, arrivals)), mostExcuse)-leastExcuse, now
}

// heedLosses doubts the link if it loses more than is excused.
func (e *Estimator) heedLosses(now mono.Time, lost bool) {
	l, h := &e.losses, &e.history
	if !lost && l.runs == 0 {
		l.next = max(l.next, h.newest+1)
		return
	}
	// A link that takes long over one large packet drops the small ones that follow it, at any pace.
	if e.capacity != 0 && e.capacity.Time(maxProbeBytes) > shallowQueue.duration() {
		l.excuse, l.excusedAt = mostExcuse-leastExcuse, now
	}
	enough := lossRuns - 1 + leastExcuse + float64(e.demand.Used/runRate) + math.Floor(l.excused(now)/runExcuse)
	l.count(now, h, 2*enough)
	first := h.firstLoss(l.first, l.last)
	if l.runs < enough || l.last < h.oldest || h.at(l.last).sent-h.at(first).sent < lossSpan || e.check.cause == manyLosses || e.check.cause == suspicion || e.check.proved != 0 {
		return
	}
	if h.lossShare(first, l.last) >= plainLoss || l.runs >= 2*enough-1 {
		e.doubtOverflow(now, h.passedRate(first, l.last))
	}
}

// firstLoss is the first of the packets in a range that was lost within a window of the last.
func (h *history) firstLoss(first, last int64) int64 {
	first = max(first, h.oldest)
	for first < last && (h.at(first).fate != lost || h.at(last).sent-h.at(first).sent > windowSpan) {
		first++
	}
	return first
}

// lossShare is the share that was lost of the packets between two.
func (h *history) lossShare(first, last int64) float64 {
	missing := 0
	for i := first + 1; i < last; i++ {
		if h.at(i).fate == lost {
			missing++
		}
	}
	return float64(missing) / float64(max(1, last-first-1))
}
