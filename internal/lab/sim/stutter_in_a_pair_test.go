package sim_test

import (
	"strings"
	"testing"

	"trunkline/internal/lab/scenario"
	"trunkline/internal/lab/sim"
)

func TestARelayThatStuttersNeverOutranksItsOnlyNeighbour(t *testing.T) {
	t.Parallel()
	eachSeedOf(t, "one-of-two-stutters", 40, func(s *scenario.Scenario) {
		var story strings.Builder
		sim.Run(s, sim.Options{Packed: s.Seed%2 == 0, Log: &story})
		if !strings.Contains(story.String(), `south-2 msg="trunk taken"`) {
			t.Errorf("seed %d: the sound relay took no trunk", s.Seed)
		}
		if strings.Contains(story.String(), `south-2 msg="the region is split`) {
			t.Errorf("seed %d: the sound relay gave way", s.Seed)
		}
	})
}
