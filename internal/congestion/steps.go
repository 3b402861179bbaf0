package congestion

// Packets that leave together come out of a bottleneck one after the other. Jitter that keeps their
// order spreads them too, but in a few steps: it takes one only for a delay longer than all before it.
// A pause spreads them in one.
const (
	leastStep = millisecond / 2
	// Two thirds of the packets must make a step, within these bounds.
	fewSteps, manySteps = 6, 10
)

// steps follows the arrivals of packets that left together.
type steps struct {
	first, spread, longest micros
	arrivals, count        int
}

func (s *steps) add(arrival micros) {
	if s.arrivals++; s.arrivals == 1 {
		s.first = arrival
	}
	if step := arrival - s.first - s.spread; step >= leastStep {
		s.count, s.longest = s.count+1, max(s.longest, step)
	}
	s.spread = arrival - s.first
}

// spaced reports whether a bottleneck has spread them.
func (s *steps) spaced() bool {
	return s.count >= min(max(fewSteps, 2*s.arrivals/3), manySteps) && s.spread >= shallowQueue && 3*s.longest < s.spread
}
