package sim_test

import (
	"testing"

	"trunkline/internal/lab/sim"
)

func TestASilentRegionsClientsAreCalledAbroad(t *testing.T) {
	t.Parallel()
	straggle(t, "waits-region", "", func(t *testing.T, lines tale, _ *sim.Result) {
		began, moves := lines.when(`^\S+ silent crash `)[0], lines.resumes(`us-west-\d`)
		if len(moves) == 0 || moves[len(moves)/2]-began > 0.55 {
			t.Errorf("it fell silent at %.2f s, and its clients joined abroad at %.2f", began, moves)
		}
	})
}

func TestARegionThatIsOnlyCutOffKeepsItsClients(t *testing.T) {
	t.Parallel()
	straggle(t, "waits-region", "events: [{at: 5s, partition: [[us-east], [us-west, eu-west, ap-south]], for: 3s}]", func(t *testing.T, lines tale, _ *sim.Result) {
		if calls, moves := lines.when(`"move","relay":{"name":"","region":"us-east"`), lines.resumes(`\S+`); len(calls) == 0 || len(moves) > 0 {
			t.Errorf("after %d calls, clients moved at %v", len(calls), moves)
		}
	})
}
