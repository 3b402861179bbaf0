package sim_test

import (
	"bytes"
	"regexp"
	"testing"

	"trunkline/internal/lab/scenario"
	"trunkline/internal/lab/sim"
	"trunkline/protocol"
)

// lowerings are the notices in a run's log that say that a link is congested.
type lowerings []string

func (l *lowerings) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte(protocol.TrunkCongested)) || bytes.Contains(line, []byte(protocol.LastMileCongested)) {
		*l = append(*l, string(line))
	}
	return len(line), nil
}

// runFault runs a scenario of the fault matrix with a few attendees. It must keep every promise.
func runFault(t *testing.T, name string, edit func(*scenario.Scenario)) (*sim.Result, lowerings) {
	t.Helper()
	s, err := scenario.Load("../../../scenarios/faults/" + name + ".yaml")
	if err != nil {
		t.Fatal(err)
	}
	if s.ScaleAudience(0.05); edit != nil {
		edit(s)
	}
	var notices lowerings
	result := sim.Run(s, sim.Options{Log: &notices})
	if failure := result.Failure(); failure != "" {
		t.Error(failure)
	}
	return result, notices
}

func TestFullQualityIsBackWithinFiveSeconds(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"squeeze-below-base", "squeeze-swings"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result, _ := runFault(t, name, nil)
			if took := result.Clients.SqueezeRecover; took.Max == nil || *took.Max > 5000 {
				t.Errorf("recovery took %+v ms", took)
			}
		})
	}
}

func TestMeetingsShareAThinTrunkFairly(t *testing.T) {
	t.Parallel()
	result, _ := runFault(t, "squeeze-fair-shares", nil)
	for _, view := range result.Clients.Views {
		// The large meeting gets one of the five high layers that it asks for, and the small ones their one.
		if share := *view.AskedLayerShare; share < 0.99 && (view.Name != "large/large" || share < 0.19) {
			t.Errorf("%s has what it asked for %.3f of the time", view.Name, share)
		}
	}
}

func TestAThinTrunkDoesNotFlap(t *testing.T) {
	t.Parallel()
	oneSpeaker := func(s *scenario.Scenario) {
		for i := range s.Meetings {
			s.Meetings[i].Speaker.Every = 10 * s.Duration
		}
	}
	_, short := runFault(t, "squeeze-fair-shares", func(s *scenario.Scenario) { oneSpeaker(s); s.Duration /= 4 })
	_, long := runFault(t, "squeeze-fair-shares", oneSpeaker)
	if len(short) == 0 || len(long) > len(short) {
		t.Errorf("%d notices of congestion in the first quarter, and %d in all", len(short), len(long))
	}
}

// The first clients join as the trunk comes up. For the three round trips of its survey it carries only base layers, loss or none.
var duringSurvey = regexp.MustCompile(`^joining\+0\.[0-4].*` + string(protocol.TrunkCongested))

func TestRandomLossLowersNobody(t *testing.T) {
	t.Parallel()
	result, notices := runFault(t, "link-random-loss", nil)
	if share := *result.Clients.AskedLayerShare; share < 0.98 { // a stage that stayed lowered after the survey would cost 0.05
		t.Errorf("the layers asked for played for %.5f of the time", share)
	}
	for _, notice := range notices {
		if !duringSurvey.MatchString(notice) {
			t.Error(notice)
		}
	}
}
