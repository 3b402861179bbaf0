package witness

import (
	"time"

	"trunkline/internal/sys/mono"
)

// BySecond adds up spans of time, in seconds, by the second of the run that they fall in.
type BySecond []float64

// add leaves out what came before the run's start, which is zero until it has started.
func (s *BySecond) add(start, from, until mono.Time) {
	for from = max(from, start); start != 0 && from < until; {
		second := int(from.Sub(start) / time.Second)
		end := min(until, start.Add(time.Duration(second+1)*time.Second))
		s.addAt(second, end.Sub(from).Seconds())
		from = end
	}
}

func (s *BySecond) addAt(second int, amount float64) {
	for len(*s) <= second {
		*s = append(*s, 0)
	}
	(*s)[second] += amount
}

func (s *BySecond) merge(other BySecond) {
	for second, amount := range other {
		s.addAt(second, amount)
	}
}
