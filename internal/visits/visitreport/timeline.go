package visitreport

import (
	"slices"
	"time"

	"trunkline/internal/visits/trouble"
	"trunkline/internal/visits/visitlog"
)

// mostSteps bounds a timeline.
const mostSteps = 180

// Step is a part of a meeting's time. All but the last are equally long.
type Step struct {
	Period
	// People is the most at one time.
	People int `json:"people"`
	// Causes has the seconds of all connections together.
	Causes []trouble.Cause `json:"causes,omitempty"`
}

func (r *Report) addTimeline(batches []visitlog.Batch) {
	length := r.To.Sub(r.From)
	step := (length / mostSteps).Truncate(visitlog.WriteEvery) + visitlog.WriteEvery
	for at := time.Duration(0); at == 0 || at < length; at += step {
		r.Timeline = append(r.Timeline, Step{Period: Period{r.From.Add(at), r.From.Add(min(length, at+step))}})
	}
	r.countPeople()
	sums := make([]trouble.Sum, len(r.Timeline))
	for _, b := range batches {
		from, to := max(0, b.At.Sub(r.From)-b.Span), min(length, b.At.Sub(r.From))
		for at := from; at < to && len(b.Trouble.Causes) > 0; at = at.Truncate(step) + step {
			share, part := float64(min(to, at.Truncate(step)+step)-at)/float64(to-from), slices.Clone(b.Trouble.Causes)
			for i := range part {
				part[i].Seconds *= share
			}
			sums[at/step].Add(trouble.Sum{Causes: part})
		}
	}
	for i := range slices.Backward(sums) {
		for _, c := range sums[i].Causes {
			if c.Seconds > 0 {
				r.Timeline[i].Causes = append(r.Timeline[i].Causes, c)
			} else if i > 0 { // a relay has taken back what it wrote before
				sums[i-1].Add(trouble.Sum{Causes: []trouble.Cause{c}})
			}
		}
	}
}

func (r *Report) countPeople() {
	var came, went []int64
	for _, p := range r.People {
		for _, period := range p.periods {
			came, went = append(came, period.From.UnixMilli()), append(went, period.To.UnixMilli())
		}
	}
	slices.Sort(came)
	slices.Sort(went)
	arrived := 0
	there := func(at int64) int {
		gone, _ := slices.BinarySearch(went, at)
		return arrived - gone
	}
	for i := range r.Timeline {
		s := &r.Timeline[i]
		s.People = there(s.From.UnixMilli())
		for arrived < len(came) && (came[arrived] < s.To.UnixMilli() || i == len(r.Timeline)-1) {
			arrived++
			s.People = max(s.People, there(came[arrived-1]))
		}
		r.Peak = max(r.Peak, s.People)
	}
}
