package congestion

import (
	"math"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

// Random loss and a link that overflows look alike in any average, but not to a train: a link that has
// no room drops a steady share of it, and random loss does not. So losses only raise a doubt.
const (
	// That takes lossRuns more runs of them than are excused, over at least lossSpan.
	lossRuns = 4
	lossSpan = 60 * millisecond
	// On an access link so do cutPackets at the end of a burst, since a policer may drop nothing else until the next keyframe.
	cutPackets = 6
	// heavyLoss is well above any random loss that a usable link has. Under half of it, twice as many runs are needed.
	heavyLoss = 0.25
	// A dense stream has more chances, so it needs one more run for each runRate of it.
	runRate = 4 * units.Mbps
	// Each arrival excuses leastExcuse of a run. A false alarm doubles that, up to heavyLoss, and
	// it fades with the time constant excuseMemory.
	leastExcuse  = 0.02
	excuseMemory = time.Minute

	// lossMemory is the time constant of the smoothed loss; on a low-bandwidth link it is lossPackets packets.
	lossMemory  = 2 * time.Second
	lossPackets = 200
	// longestBurst is the most that one run of lost packets adds to that. A longer one is an outage.
	longestBurst = 32
)

// loss follows the lost packets. Its runs are a CUSUM test.
type loss struct {
	share  float64 // smoothed
	usual  float64 // the same, without the times of doubt
	random randomLoss

	next        int64   // the first packet that has not been counted
	runs        float64 // beyond those that are excused
	first, last int64   // the losses since runs was zero
	excuse      float64 // beyond leastExcuse, at excusedAt
	excusedAt   mono.Time
}

// Loss is the smoothed share of packets lost for other reasons than congestion.
func (e *estimator) Loss() float64 { return e.loss.share }

// smoothLoss takes a report that no queue explains.
func (e *estimator) smoothLoss(report report) {
	l, lost := &e.loss, float64(max(0, report.lost))
	packets := lost + float64(report.arrived)
	weight := min(float64(report.span)/float64(lossMemory), packets/lossPackets, 0.25)
	l.share += weight * (lost/packets - l.share)
	l.random.follow(l.share, weight)
	if lost/packets < heavyLoss && e.search.cause == noDoubt && l.runs < lossRuns/2 {
		l.usual += weight * (lost/packets - l.usual)
	}
}

func (l *loss) excused(now mono.Time) float64 {
	return leastExcuse + l.excuse*math.Exp(-float64(now.Sub(l.excusedAt))/float64(excuseMemory))
}

// restart forgets the losses so far, and those among the packets in flight.
func (l *loss) restart(h *history) { l.runs, l.next = 0, h.next }

// acquit takes the losses so far for random ones.
func (l *loss) acquit(now mono.Time, h *history) {
	l.excuse, l.excusedAt = min(2*max(l.excused(now), l.share), heavyLoss)-leastExcuse, now
	l.restart(h)
}

// count reads the packets that have been reported since it was last called.
func (l *loss) count(h *history, excuse, most float64) {
	for i := max(l.next, h.oldest+1); i <= h.newest; i++ {
		switch packet := h.at(i); {
		case packet.probe || packet.fate == unreported:
		case packet.fate != lost:
			l.runs = max(0, l.runs-excuse)
		case l.runs == 0:
			l.runs, l.first, l.last = 1, i, i
		default:
			l.last = i
			if h.at(i-1).fate != lost {
				l.runs = min(l.runs+1, most)
			} else {
				l.runs = min(l.runs+l.random.weight, most)
			}
		}
	}
}

// cutsBurst reports whether any burst since a packet has lost its end.
func (h *history) cutsBurst(first int64) bool {
	for i := max(first, h.oldest); i < h.newest; i++ {
		if packet := h.at(i); packet.fate == lost && !packet.probe && h.endsCutBurst(i) {
			return true
		}
	}
	return false
}

// endsCutBurst reports whether a lost packet ends a burst whose start arrived. A run of random loss seldom ends just there.
func (h *history) endsCutBurst(last int64) bool {
	end := h.at(last)
	if next := h.at(last + 1); end.bytes <= smallPacket || next.sent == end.sent && next.bytes > smallPacket {
		return false
	}
	var came, missing, bytes int
	for i := last; i >= h.oldest && h.at(i).sent == end.sent; i-- {
		bytes += int(h.at(i).bytes)
		switch {
		case h.at(i).came():
			came++
		case came <= missing/4:
			missing++
		}
	}
	return missing >= cutPackets && came > 0 && bytes >= ProofBytes
}

// surge is the most by which what has lately been sent ran ahead of a rate.
func (h *history) surge(rate units.Rate) (most int) {
	for i, ahead := h.oldest+1, 0; i < h.next; i++ {
		ahead = max(0, ahead-rate.Bytes((h.at(i).sent-h.at(i-1).sent).duration())) + int(h.at(i).bytes)
		most = max(most, ahead)
	}
	return most
}

// doubtLosses starts a search for a limit at about a rate. On a link that has shown none, its train uses up more
// of a policer's tokens than the burst did that lost packets.
func (e *estimator) doubtLosses(now mono.Time, guess, pace units.Rate) {
	head := guess.Bytes(trainTime)
	if e.capacity == 0 && (e.vital || !e.spacing.even()) {
		head = max(guess.Bytes(windowSpan.duration()/2), min(e.history.surge(guess)*3/2, usualBucket))
	}
	e.doubt(now, search{cause: manyLosses, guess: guess, pace: pace, head: head})
}

// enoughRuns is how many raise a doubt. A deep queue would show a limit before it dropped anything, and a train would overflow it.
func (e *estimator) enoughRuns() float64 {
	enough := lossRuns - 1 + leastExcuse + float64(e.demand.Used/runRate) + randomSpan*e.loss.random.runs()
	if e.capacity != 0 && e.holds >= deepQueue && e.AllLoss() < leastRandom {
		return 2 * enough
	}
	return enough
}

// onLoss doubts a link that loses more than is excused. One that stands by, or has cross traffic, would measure what others leave over.
func (e *estimator) onLoss(now mono.Time, report report, cut bool) {
	l, h := &e.loss, &e.history
	enough := e.enoughRuns()
	if report.lost > 0 || l.runs > 0 {
		l.count(h, max(l.excused(now), randomMargin*e.loss.random.runs()), 2*enough)
	}
	l.next = max(l.next, h.newest+1)
	cut = cut && e.capacity == 0 && now.Sub(e.search.at) >= e.search.gap
	if l.runs < enough && !cut || l.last < h.oldest || e.search.cause > slowPackets || e.demand.Full == 0 || e.download.sure {
		return
	}
	first := max(l.first, h.oldest)
	for h.at(first).fate != lost && first < l.last || h.at(l.last).sent-h.at(first).sent > windowSpan {
		first++
	}
	delivery := h.delivery(first, l.last)
	switch {
	case l.runs < enough || delivery.span < lossSpan || delivery.loss < heavyLoss/2 && l.runs < 2*enough-1:
		if !cut {
			return
		}
		delivery.rate = units.Unlimited // too little was lost to give one
	case delivery.holes < lossRuns:
		delivery.rate = units.Unlimited // a few long runs pass next to nothing, also on a wide link
	default:
		delivery.rate = h.fullRate(first, l.last)
	}
	if delivery.rate == units.Unlimited && e.InDoubt() { // the search that slow packets have begun has a better guess
		return
	}
	// A bucket that is smaller than a frame passes less of bursts than its rate.
	rate := min(max(delivery.rate, minCapacity), e.usable(), max(e.demand.Used.Times(wideRoom), holdRate))
	e.doubtLosses(now, min(max(rate, e.demand.Used.Times(0.75)), 2*rate), rate.Times(shallowShare))
}
