package congestion

import (
	"testing"

	"trunkline/internal/base/units"
)

func TestALastMileKeepsItsFindingsUntilItsLineProvesShared(t *testing.T) {
	policed, beside := quietLink(units.Mbps), quietLink(0)
	policed.bucket.known = true
	beside.yield(beside.now)
	for name, s := range map[string]*script{"a policer": policed, "a download": beside} {
		budget, policer := s.Budget(), s.bucket
		if s.access.Share(new(Neighbours)); s.Budget() != budget {
			t.Errorf("%s: during a test the budget is %+v, not %+v", name, s.Budget(), budget)
		}
		if s.access.Share(nil); s.Budget() != budget || s.bucket != policer {
			t.Errorf("%s: after a failed test the budget is %+v, and the policer %v", name, s.Budget(), s.bucket)
		}
		s.access.Share(new(Neighbours))
		if s.access.ConfirmShared(false); s.Budget() != Unconstrained {
			t.Errorf("%s: on a shared line its own budget is %+v", name, s.Budget())
		}
	}
}

func TestALastMileThatHasShedABaseLayerGetsJustThoseDuringATest(t *testing.T) {
	s := quietLink(200 * units.Kbps)
	s.SetDemand(Demand{ShedBase: true})
	s.access.Share(new(Neighbours))
	if budget := s.Budget(); budget.Raise < 10*units.Mbps || budget.Higher().Keep != 0 {
		t.Errorf("the budget is %+v", budget)
	}
}
