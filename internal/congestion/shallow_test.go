package congestion

import (
	"testing"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/lab/netem"
)

func TestAFirstBurstUnderJitterSeldomShowsMoreThanTheLineHas(t *testing.T) {
	const capacity, runs = 1500 * units.Kbps, 500
	high := 0
	for seed := range uint64(runs) {
		link := netem.NewLink(netem.Shape{Capacity: capacity, Queue: 30 * ms, Jitter: 8 * ms}, seed, 1)
		s := newScript()
		s.SetDemand(Demand{Used: 2 * units.Mbps, Full: 2 * units.Mbps})
		for place := range 21 { // the last leaves later, and shows the losses
			if place == 20 {
				s.now = s.now.Add(60 * ms)
			}
			s.Sent(s.now, s.seq, 1200)
			if fate := link.Send(s.now, 1200-netem.HeaderBytes); fate.Outcome == netem.Delivered {
				s.Arrived(s.seq, time.Duration(fate.At))
			} else {
				s.Lost(s.seq)
			}
			s.seq++
		}
		if s.Update(s.now); s.usable() > capacity && s.capacity != 0 {
			high++
		}
	}
	if high > runs/10 {
		t.Errorf("%d of %d lines are paced above their capacity", high, runs)
	}
}

func TestAShallowQueueThatFillsSlowsThePaceAtOnce(t *testing.T) {
	s := quietLink(2 * units.Mbps)
	s.holds = 30 * millisecond
	usual := s.PacingRate()
	s.flow(20*ms, 20*ms, 1, 100, steady(15*ms))
	filling := s.PacingRate()
	if s.flow(20*ms, 20*ms, 1, 100, steady(0)); filling > usual.Times(0.92) || s.PacingRate() != usual {
		t.Errorf("the pace went from %v to %v, and back to %v", usual, filling, s.PacingRate())
	}
}
