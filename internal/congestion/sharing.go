package congestion

import (
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/congestion/sharedlink"
	"trunkline/internal/sys/mono"
)

const (
	// An access link is strained when it has lost strainLosses more than leastExcuse of its media, and goes on
	// losing for strainSpan, in which an estimator finds a limit of its own. That counts for strainMemory.
	strainLosses = 6
	strainSpan   = 400 * time.Millisecond
	strainMemory = time.Second
	// One that is congested in ownTicks more than its neighbours has a bottleneck of its own too.
	ownTicks = 10
	// The heads of its trains are then at most mostSharedHead bytes, which the others' queue has room for.
	mostSharedHead = 64 << 10
	// A download seldom leaves a shared link's queue empty, so its least delay is remembered sharedBaseline longer.
	sharedBaseline = 10 * time.Second
)

// Neighbours is what the estimators behind one shared link have in common.
type Neighbours struct{ last *sharing } // that has sent a packet

// sharing is an access link's part in a line that others may share.
type sharing struct {
	with *Neighbours // while the line is rationed
	own  *findings   // while that is only a test
	// rationed says that it has no bottleneck of its own too, so that it only measures.
	rationed bool

	strain               float64 // a CUSUM test of the losses
	strainFrom, strainAt mono.Time
	apart                int // ticks towards ownTicks

	from, next int64 // the first packet whose signs count, and the first of the next report
	tick       tickCounts
	spare      spareProbe

	sentAt mono.Time // our last packet
	turns  micros    // that we have had at that instant, less one
}

// sent counts a packet. One that left after a neighbour's is dated a microsecond later, so that it is in no pair.
func (s *sharing) sent(now mono.Time, packet *record, index int64) {
	if s.spare.unsent > 0 && now == s.spare.at {
		s.spare.sent(packet, index)
		return
	}
	if now != s.sentAt {
		s.turns = 0
	} else if s.with.last != s {
		s.turns++
	}
	packet.sent += s.turns
	s.tick.sent += int(packet.bytes)
	s.sentAt, s.with.last = now, s
}

// tickCounts is what has happened since the last Measure.
type tickCounts struct {
	sent, delivered int // bytes
	arrived, lost   int
	wait            micros // the least
	pairs           sharedlink.Pairs
}

func (t *tickCounts) arrive(packet, before *record) {
	if !packet.probe {
		t.delivered += int(packet.bytes)
	}
	if before != nil {
		notePair(&t.pairs, before, packet)
	}
}

// findings is what an access link had found by itself before its line was tested.
type findings struct {
	estimate
	budget Budget
}

// ConfirmShared says that the line has passed its test, so that the access link's own findings were its neighbours' doing.
// If it is only presumed to be shared, they are kept for later.
func (e *AccessEstimator) ConfirmShared(presumed bool) {
	if s := &e.sharing; !presumed {
		s.own = nil
	} else if s.own != nil {
		s.own.budget = Unconstrained
	}
}

// Share has the access link paced with its neighbours, or with nil alone again. Its own findings hold until ConfirmShared.
func (e *AccessEstimator) Share(with *Neighbours) {
	own := e.sharing.own
	e.sharing = sharing{with: with, from: e.history.next}
	if with == nil {
		e.baseline.longer = 0
		e.begin(false)
		if own != nil {
			e.download, e.capacity, e.holds, e.bucket = own.download, own.capacity, own.holds, own.bucket
		}
		return
	}
	e.sharing.own = &findings{e.estimate, e.Budget()}
	if e.demand.ShedBase { // it must not go without them while its neighbours get higher layers
		e.sharing.own.budget = Budget{Keep: units.Unlimited, Raise: units.Unlimited, Reserve: 1}
	}
	e.baseline.longer = sharedBaseline
	e.begin(true)
}

// begin keeps only what was measured. The neighbours' traffic has shaped the rest.
func (e *AccessEstimator) begin(rationed bool) {
	e.waits, e.skew, e.mostTaken, e.bursts, e.nearlyFull = waits{}, 0, 0, bursts{}, false
	e.estimate, e.sharing.rationed = estimate{loss: loss{share: e.loss.share, next: e.history.next}}, rationed
}

// Shared reports whether the access link is paced with its neighbours.
func (e *AccessEstimator) Shared() bool { return e.sharing.with != nil }

// Strained reports whether the access link keeps losing media though its layers are lowered, and is not thin enough to explain that.
func (e *AccessEstimator) Strained(now mono.Time) bool {
	return e.sharing.strainAt != 0 && now.Sub(e.sharing.strainAt) < strainMemory
}

func (e *AccessEstimator) noteNeighbours(now mono.Time, r report) {
	if e.Shared() {
		e.noteSigns(r)
	} else if r.lost > 0 || e.sharing.strain > 0 {
		e.onStrain(now, r)
	}
}

func (e *AccessEstimator) onStrain(now mono.Time, r report) {
	s := &e.sharing
	if s.strain == 0 {
		s.strainFrom = now
	}
	s.strain = min(max(0, s.strain+float64(r.lost)-leastExcuse*float64(r.arrived)), 4*strainLosses)
	if r.lost <= 0 || s.strain < strainLosses || now.Sub(s.strainFrom) < strainSpan || e.demand.Next == 0 {
		return
	}
	delivered, pairs := e.history.window().delivered.rate(), e.spacing.lineRate()
	if _, lost := e.history.spaced(0, delivered); lost > 0 && (pairs == 0 || pairs > delivered.Times(muchFaster)) {
		s.strainAt = now
	}
}

// spaced counts the packets of the last window, from one on, that a line of a rate had room for, and those of them that were lost.
// Neither a queue nor a policer drops those, unless others fill it.
func (h *history) spaced(from int64, rate units.Rate) (packets, losses int) {
	var before *record
	for i := max(from, h.oldest, h.newest-mostAhead); i <= min(h.newest, h.next-1); i++ {
		packet := h.at(i)
		if before != nil && packet.fate != unreported && h.at(h.newest).sent-packet.sent < windowSpan &&
			rate.Bytes((packet.sent-before.sent).duration()) >= 2*int(max(before.bytes, packet.bytes)) {
			packets, before = packets+1, packet
			if packet.fate == lost {
				losses++
			}
		} else if packet.came() {
			before = packet
		}
	}
	return packets, losses
}

func (e *AccessEstimator) noteSigns(r report) {
	s := &e.sharing
	first := s.next
	s.next = e.history.newest + 1
	if first < s.from {
		e.waits.take()
		return
	}
	if s.tick.arrived == 0 || r.wait < s.tick.wait {
		s.tick.wait = min(max(r.wait, 0), historyAge)
	}
	s.tick.arrived, s.tick.lost = s.tick.arrived+r.arrived, s.tick.lost+max(0, r.lost)
}

// Restart says that the line's rate has been cut, so that the packets in flight show nothing about the new one.
func (e *AccessEstimator) Restart() {
	s := &e.sharing
	s.from, s.tick.arrived, s.tick.lost = e.history.next, 0, 0
	e.waits.take()
}

// Measure adds what has happened in the span since its last call. An access link that is not Shared keeps no count, and adds its latest window.
func (e *AccessEstimator) Measure(now mono.Time, span time.Duration, u *sharedlink.Usage) {
	u.Viewers++
	u.Signs.Add(e.waits.take())
	if e.Shared() {
		t := &e.sharing.tick
		u.Sent, u.Delivered = u.Sent+units.RateOf(t.sent, span), u.Delivered+units.RateOf(t.delivered, span)
		signs := e.signs()
		signs.Spaced, signs.SpacedLost = e.history.spaced(e.sharing.from, units.RateOf(t.delivered, span))
		e.readBursts(&signs)
		u.Signs.Add(signs)
		u.Pairs.Add(t.pairs)
		if !e.sharing.rationed {
			u.Strained++
		}
		return
	}
	if e.MeetsTransientQueues() {
		u.Queuing++
	}
	if e.Strained(now) {
		u.Strained++
		if pairs := e.spacing.lineRate(); pairs != 0 {
			u.PairTime += pairs.Time(sharedlink.PairBytes)
		}
	}
	if h := &e.history; e.updated != 0 && h.newest >= h.oldest {
		w := h.window()
		spaced, lost := h.spaced(0, w.delivered.rate())
		u.Delivered += rateOf(w.delivered.bytes, max(w.delivered.time, int64(windowSpan)))
		u.Signs.Add(sharedlink.Signs{Heard: 1, Lossy: min(w.lost, 1), Loss: float64(w.lost) / float64(max(1, w.offered.count)), Spaced: spaced, SpacedLost: lost})
		var pairs sharedlink.Pairs
		for i := h.newest - int64(w.offered.count) + 1; i <= h.newest; i++ {
			notePair(&pairs, h.at(i-1), h.at(i))
		}
		u.AddViewersPairs(pairs)
	}
}

func notePair(pairs *sharedlink.Pairs, before, packet *record) {
	if paired(before, packet) {
		pairs.Note(int(packet.bytes), (packet.arrival - before.arrival).duration())
	}
}

func (e *AccessEstimator) signs() (signs sharedlink.Signs) {
	t := &e.sharing.tick
	if t.arrived == 0 {
		return signs
	}
	signs = sharedlink.Signs{Heard: 1, Lossy: min(t.lost, 1), Wait: t.wait.duration(), Loss: float64(t.lost) / float64(t.lost+t.arrived)}
	if t.wait >= shallowClimb+e.jitter.mean/2 {
		signs.Queued = 1
	}
	return signs
}

// EndTick follows Measure. calm says that the line as a whole has lately shown no congestion.
func (e *AccessEstimator) EndTick(calm bool) {
	s := &e.sharing
	switch signs := e.signs(); {
	case !s.rationed || signs.Heard == 0:
	case calm && (signs.Queued > 0 || signs.Loss >= heavyLoss/2):
		s.apart++
	default:
		s.apart = max(0, s.apart-1)
	}
	s.tick = tickCounts{}
	if s.apart >= ownTicks {
		s.apart = 0
		e.begin(false)
	}
}
