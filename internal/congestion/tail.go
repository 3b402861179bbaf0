package congestion

import "trunkline/internal/base/units"

// A full bucket leaves at least tailHoles in a tail, and a run of random loss leaves one.
const (
	tailHoles = 3
	// heavyLoss is well above any random loss that a usable link has.
	heavyLoss = 0.22
	// nearlyAll is a loss that leaves too few arrivals to part it into many runs.
	nearlyAll = 0.7
)

// tail is what a link dropped of packets that were sent at a steady rate. Its rates rest on the
// times of sending, so jitter does not touch them.
type tail struct {
	holes   int // after the first
	loss    float64
	unheard bool  // the report of a quarter of it or more was lost
	last    int64 // the last packet lost
	// If the losses were for want of room, the capacity lies between least and most.
	least, most units.Rate
	// Of the arrivals after the first loss: their rate, and the least that any waited.
	slope  units.Rate
	waited micros
}

// overflowed reports whether the link had no room for it.
func (t *tail) overflowed() bool {
	return t.holes >= tailHoles && t.loss >= heavyLoss || t.holes > 0 && t.loss >= nearlyAll || t.holes > 1 && t.loss >= 2*heavyLoss
}

// passed reports whether the link had room for all of it.
func (t *tail) passed() bool { return !t.unheard && t.loss < heavyLoss }

// tail measures a range of packets. usualLoss is the share that uses the link and is then lost at random.
func (h *history) tail(first, last int64, usualLoss float64, emptyDelay micros) (t tail) {
	var missing, unknown, from int64
	var arrivals steps
	bytes := 0
	for i := first; i <= last; i++ {
		switch packet := h.at(i); {
		case packet.fate == unreported:
			unknown++
		case packet.fate == lost:
			if missing, t.last = missing+1, i; missing == 1 {
				from = i
			} else if h.at(i-1).fate != lost {
				t.holes++
			}
		case packet.fate == arrived && missing > 0:
			if arrivals.add(packet.arrival); arrivals.arrivals == 1 {
				t.waited = packet.delay() - emptyDelay
			} else {
				bytes, t.waited = bytes+int(packet.bytes), min(t.waited, packet.delay()-emptyDelay)
			}
		}
	}
	t.loss, t.unheard = float64(missing)/float64(max(1, last-first+1-unknown)), 4*unknown > last-first
	if t.holes > 0 {
		rate, doubt := h.passedRate(from, t.last), rateOf(int(h.at(from).bytes)/2, int64(h.at(t.last).sent-h.at(from).sent))
		t.least, t.most = (rate - doubt).Times(1/(1-usualLoss)), (rate + doubt).Times(1/(1-usualLoss))
		t.slope = rateOf(bytes, int64(arrivals.spread))
	}
	return t
}

// passedRate is the rate at which packets got through between the sending of two. If the link had no
// room for either, that is its capacity. Those whose reports were lost are taken to have fared like the rest.
func (h *history) passedRate(first, last int64) units.Rate {
	var sent, reported, passed int
	for i := first + 1; i < last; i++ {
		packet := h.at(i)
		if sent += int(packet.bytes); packet.fate != unreported {
			reported += int(packet.bytes)
		}
		if packet.fate == arrived || packet.fate == overtaken {
			passed += int(packet.bytes)
		}
	}
	return rateOf(sent, int64(h.at(last).sent-h.at(first).sent)).Times(float64(passed) / float64(max(1, reported)))
}

// bucketTrain is what came of a train with a head and a tail.
type bucketTrain struct {
	head trainResult
	tail tail
	// proved is the least capacity that can have carried both. Jitter can stretch a short head to well below it.
	proved units.Rate
}

// full reports whether the link had no room for the tail from its start, or for so much of it that chance is ruled out.
func (t *bucketTrain) full() bool {
	return t.tail.overflowed() && (t.head.refused || t.tail.holes >= 3*tailHoles && t.tail.loss >= 2*heavyLoss)
}

// policed reports whether tokens let the head through much faster than the tail.
func (t *bucketTrain) policed() bool {
	return t.head.length > leastProof && t.head.proved > 2*t.tail.most
}

// small reports whether the head met a queue that holds less than an ordinary train, though it had time to empty.
// A full queue delays every packet of the tail about as much as the last of the head, and jitter does not.
func (t *bucketTrain) small(room int) bool {
	head := &t.head
	return head.refused && 8*(head.bytes+minProbeBytes) < room && head.bytes < t.tail.most.Bytes(trainTime) && t.tail.waited >= max(shallowQueue/4, head.waited*2/3)
}

// fullQueue reports whether the train overflowed a queue that timed it at the rate that its losses give.
func (t *bucketTrain) fullQueue() bool {
	return (t.tail.overflowed() || t.head.refused && t.tail.holes > 0 && t.tail.loss >= heavyLoss) && t.queued(t.tail.most)
}

// timedRate is the rate of a bottleneck that spaced the head out, unless a policer behind it is much slower.
func (t *bucketTrain) timedRate() (rate units.Rate, ok bool) {
	head := &t.head
	rate = max(min(head.proved, head.slope), head.slope.Times(shallowMargin), t.proved)
	policed := t.tail.overflowed() && t.tail.most < rate/2 && t.tail.slope > 0 && t.tail.waited < shallowQueue
	return rate, (head.spaced || head.even && head.waited >= shallowQueue) && !policed
}

// unclear reports whether a train neither overflowed for sure nor got through freely, on a link with a pace.
func (t *bucketTrain) unclear(pace units.Rate) bool {
	head := &t.head
	hindered := head.refused || head.steps >= fewSteps && head.slope < min(thinRate, pace/2)
	return t.tail.overflowed() || t.tail.unheard || head.unheard || hindered && !head.spaced
}

// precise reports whether enough of the tail got through to give a rate by itself.
func (t *bucketTrain) precise() bool { return t.tail.least > t.tail.most.Times(badNews) }

// rate is the capacity that an overflowed train has proved.
func (t *bucketTrain) rate() units.Rate {
	if t.head.proved < t.tail.most.Times(surveyAgreement) { // tokens would have let the head through much faster
		return max(t.tail.least, min(max(t.head.proved, t.tail.slope), t.tail.most), minCapacity)
	}
	return max(t.tail.least, minCapacity)
}

// queued reports whether the train waited in a queue that ordinary trains can measure, in front of a link of about a rate.
func (t *bucketTrain) queued(rate units.Rate) bool {
	head, most := &t.head, rate.Times(surveyAgreement)
	return (head.spaced || head.even && head.waited >= shallowQueue) && head.slope < most ||
		t.tail.overflowed() && t.tail.waited >= standingQueue && t.tail.slope < most
}
