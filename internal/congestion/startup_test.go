package congestion

import (
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/units"
)

func TestANewTrunkCarriesOnlyBaseLayersUntilItIsSurveyed(t *testing.T) {
	each(t, "trunk", trunk(), noise, func(f *figures, s setup) {
		s.duration = 3 * time.Second
		moments := simulate(s, f.seed).moments
		f.atMost("early", share(moments[:3], func(m moment) bool { return m.higher }), 0)
		f.atMost("lowered until", until(moments, func(m moment) bool { return m.used < m.full }), 1.5)
	})
}

func TestASurveyFindsDeepAndFastPolicers(t *testing.T) {
	for _, policer := range []struct {
		rate  units.Rate
		depth units.Size
	}{{3 * units.Mbps, 60_000}, {3 * units.Mbps, 700_000}, {40 * units.Mbps, 100_000}, {120 * units.Mbps, 200_000}} {
		s := trunk()
		s.wanted, s.duration, s.shape.Capacity, s.shape.Policer = watching(0), 2*time.Second, policer.rate, policer.depth
		if found := simulate(s, 1).trunk.Bucket(); found < policer.rate.Times(0.8) || found > policer.rate.Times(1.1) {
			t.Errorf("a policer of %v with %v is taken for one of %v", policer.rate, policer.depth, found)
		}
	}
}

func TestAPolicerThatBeginsUnseenDropsBasePacketsForAboutARoundTrip(t *testing.T) {
	var delays []condition
	for _, delay := range []time.Duration{10 * ms, 50 * ms, 150 * ms} {
		delays = append(delays, condition{delay.String(), func(s *setup) { s.shape.Delay = delay }})
	}
	each(t, "trunk", trunk(), delays, func(f *figures, s setup) {
		s.changes = []change{{3 * time.Second, s.shape}}
		s.changes[0].shape.Capacity, s.changes[0].shape.Policer = 10*units.Mbps, 2_500_000
		dropped := func(m moment) bool { return m.baseOverflowed > 3 }
		for run := range uint64(4) {
			moments := simulate(s, 4*f.seed+run).moments
			// The losses of lossSpan must be reported, and the moments are rounded up.
			f.atMost("beyond a round trip", until(moments[max(0, slices.IndexFunc(moments, dropped)):], dropped)-2*s.shape.Delay.Seconds(), 0.31)
		}
	})
}
