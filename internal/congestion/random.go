package congestion

// A link with no room drops the end of a head, which leaves all at once. Losses that are strewn over its start are random ones.
// Once a link has shown much of that, only loss beyond it is a sign of a limit. Each doubt would otherwise be followed by the next.
const (
	// leastRandom is more than a false alarm or two excuses by itself.
	leastRandom = heavyLoss / 4
	// randomMargin times the random loss is excused. A doubt takes as many more runs as chance brings in randomSpan packets.
	randomMargin = 3
	randomSpan   = 160
)

// randomLoss is what a link loses at any rate, or zero if that is little.
type randomLoss struct {
	share float64
	// weight is one over the length of its runs. The rest of a run counts that much for each packet,
	// since a policer adds few runs to so many, and shows only in their length.
	weight float64
}

// runs is how many begin at each packet.
func (r *randomLoss) runs() float64 { return r.share * r.weight }

// follow forgets it as the smoothed loss falls, at the same pace.
func (r *randomLoss) follow(smoothed, pace float64) {
	if smoothed < r.share/2 {
		r.share -= pace * r.share
	}
	if r.share < leastRandom {
		*r = randomLoss{}
	}
}

// noteRandomLoss takes the head of a train that was not cut off. Such a link loses reports too, so it begins at what was reported.
func (e *estimator) noteRandomLoss(first, end int64) {
	for first < end && e.history.at(first+1).fate == unreported {
		first++
	}
	middle := (first + end) / 2
	if start := e.history.delivery(first, middle); start.holes >= tailHoles && start.loss >= leastRandom {
		lost := start.loss * float64(middle-first+1)
		e.loss.random = randomLoss{min(start.loss, e.history.delivery(first, end).loss), float64(start.holes) / lost}
	}
}

// tooLossy is the share of a train's tail that random loss does not explain.
func (e *estimator) tooLossy() float64 { return heavyLoss + e.loss.random.share*(1-heavyLoss) }
