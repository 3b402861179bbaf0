package congestion

import (
	"cmp"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

// A download fills a queue until it overflows, whatever we send, so the link then carries only base layers. It shows in a delay
// that climbs, and in losses that come while packets wait for others. Random loss and a policer take no notice of the delay.
const (
	// A sign that a thinner line would also give counts for probation, and a sure one for longer than a download takes to fill a queue again.
	probation      = 3 * time.Second
	downloadMemory = 10 * time.Second
	// leastWait is the shortest wait that is taken for others' traffic.
	leastWait = 6 * millisecond
	// One report counts for signLosses at most. So many are a sign, and refutingLosses the other way rule a download out.
	signLosses, refutingLosses = 2, 6
	// A line that has shown a limit may have a shallow queue, which a climb of shallowClimb leaves no room for a keyframe.
	shallowClimb = 10 * millisecond
	// For newFor a line may never have been seen empty, which hides a wait. It overflows if it cuts a burst off short of leastQueue.
	newFor     = 2 * time.Second
	leastQueue = 25 * millisecond
	// Few policers have a bucket of under leastBucket, and jitter seldom makes pairs muchFaster than their line.
	leastBucket = 16 << 10
	muchFaster  = 2.5
	// Behind more than mostAhead packets of ours, any wait is taken for our own. That bounds the work that a report can cause.
	mostAhead = 1024
)

type download struct {
	until mono.Time // zero, or the end of the time with base layers only
	sure  bool
	// evidence is a CUSUM test: losses behind others' packets count for a download, and all other losses against it.
	evidence int
	refuted  bool     // it has once been ruled out
	floor    baseline // it outlasts a download's cycle
	climb    staircase

	climbingUntil mono.Time
}

func (d *download) suspect(now mono.Time) { d.until = max(d.until, now.Add(probation)) }

// lapse ends the time with base layers only, and reports whether that leaves the line's room unknown.
func (d *download) lapse(now mono.Time, unmeasured bool) (unknown bool) {
	if d.until != 0 && now >= d.until {
		unknown, d.until, d.sure = unmeasured || d.sure, 0, false
	}
	return unknown
}

// yield takes a sure sign. Sending less would not empty the queue, and a search would find only our share.
func (e *estimator) yield(now mono.Time) {
	e.download.until, e.download.sure = now.Add(downloadMemory), true
	e.queue.drain, e.search.cause = 0, noDoubt
}

// Climbing reports whether the link's delay has climbed lately. Its queue may be nearly full, and drop the end of a burst.
func (e *estimator) Climbing() bool { return e.updated < e.download.climbingUntil }

func (e *estimator) watchDownload(now mono.Time, r report) {
	d := &e.download
	d.floor.longer = downloadMemory - baselineHalf
	d.floor.add(now, r.fastest)
	if d.climb.add(now, r.fastest.delay, e.delayNoise(), e.skew) {
		e.onClimb(now)
	}
	if (r.lost > 0 || d.until != 0) && r.fastestIndex >= e.history.oldest {
		e.weigh(now, r)
	}
	e.keepBases(now, r.fastestIndex)
}

// onClimb yields before the queue is full, if our own packets do not fill it. Jitter reaches twice its mean, and can leave the least delay that high for a window.
func (e *estimator) onClimb(now mono.Time) {
	d, height := &e.download, standingQueue
	d.climbingUntil = now.Add(downloadMemory)
	switch {
	case d.until != 0 && !e.demand.ShedBase: // this is the second sign
		height = 0
	case e.holds >= shallowQueue || e.capacity != 0:
		height = shallowClimb
	}
	if w := e.history.window(); d.sure || e.queue.drain == 0 && d.climb.top-d.climb.foot >= height+2*e.delayNoise() && e.hasSpare(&w, w.delivered.rate()) {
		e.yield(now)
	}
}

// weigh asks whether a report has waited for others. Jitter can hold a whole report up, but seldom a whole window.
func (e *estimator) weigh(now mono.Time, r report) {
	d, noise, lost := &e.download, e.delayNoise(), min(max(0, r.lost), signLosses)
	own := d.floor.delay + e.history.ownWait(r.fastestIndex, cmp.Or(e.spacing.lineRate(), e.needed())) + e.skew
	if d.climb.above(own) < leastWait/2+5*noise/4 && (lost == 0 || r.fastest.delay-own < leastWait+3*noise/2) {
		d.evidence -= lost
		if !d.sure {
			d.evidence = max(d.evidence, 0)
		} else if d.evidence <= -refutingLosses { // the line has a limit of its own, which a search must find
			d.sure, d.refuted = false, true
		}
		return
	}
	w := e.history.window()
	if e.queue.drain > 0 || w.together.count >= fewPairs && w.delivered.rate() > w.together.rate().Times(apart*apart) { // our own packets keep the line busy
		return
	}
	d.evidence = min(max(d.evidence, 0)+lost, refutingLosses)
	noThinner := float64(r.lost) < heavyLoss*float64(r.lost+r.arrived) || e.spacing.confirmed >= r.fastestIndex
	if sign := d.evidence >= signLosses; lost > 0 && (d.sure || d.until != 0 && sign && noThinner) {
		e.yield(now)
	} else if sign || d.until != 0 {
		d.suspect(now)
	}
}

// keepBases gives base layers their room back. Others take whatever we leave, so our share of a line is no capacity.
// It is only a share if pairs cross much faster, and the line has neither taken a burst nor refuted a download, as a policer would.
func (e *estimator) keepBases(now mono.Time, since int64) {
	d, pairs := &e.download, e.spacing.fresh // earlier ones may be from before a squeeze
	if !e.demand.ShedBase || e.capacity == 0 {
		return
	}
	if now.Sub(e.heardAt) < newFor {
		pairs = e.spacing.pairs
	}
	share := !d.sure && !d.refuted && e.mostTaken < leastBucket && e.holds < deepQueue && pairs >= 2*fewPairs && e.spacing.lineRate() > e.capacity.Times(muchFaster)
	if share {
		e.yield(now)
	}
	if share || d.sure && e.spacing.confirmed >= since {
		e.capacity = max(e.capacity, min(e.spacing.lineRate().Times(apart*apart), 2*e.capacity))
	}
}

// ownWait is how long a line of a rate takes over a packet and those of ours ahead of it.
func (h *history) ownWait(index int64, rate units.Rate) (own micros) {
	last := h.at(index)
	for i, bytes := index, 0; i >= h.oldest && last.sent-h.at(i).sent < windowSpan; i-- {
		if index-i > mostAhead {
			return historyAge
		}
		if packet := h.at(i); packet.fate != lost {
			bytes += int(packet.bytes)
			own = max(own, microsOf(rate.Time(bytes))-(last.sent-packet.sent))
		}
	}
	return own
}

// cutShort reports whether a burst has lately lost its end while ours filled less than leastQueue.
func (m *meter) cutShort() bool {
	h, rate := &m.history, m.spacing.lineRate()
	for i, run := h.oldest+1, int64(0); i <= h.newest && rate != 0; i++ {
		switch packet, before := h.at(i), h.at(i-1); {
		case packet.fate == lost && packet.sent == before.sent && (run > 0 || before.came()):
			run++
		case h.at(h.newest).sent-packet.sent > historyBehind-windowSpan: // what was ahead of it may be forgotten
			run = 0
		case run >= cutPackets && packet.sent != before.sent && h.ownWait(i-run-1, rate) < leastQueue:
			return true
		default:
			run = 0
		}
	}
	return false
}
