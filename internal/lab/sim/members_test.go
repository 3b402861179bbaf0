package sim_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"trunkline/internal/lab/scenario"
	"trunkline/internal/lab/sim"
)

var scalingSeeds = flag.Int("scaling", 2, "how many seeds of clusters that grow and shrink")

// scaling has 8 relays join a cluster of 6, and leave it within a moment of each other.
func scaling(t *testing.T, seed int, fault string) {
	t.Helper()
	events := []string{"{at: 1s, within: 1s, add: {east: 4, west: 4}}"}
	for i := range 8 {
		events = append(events, fmt.Sprintf("{at: 10s, within: %dms, drain: %s-%d}", seed%3*400, []string{"east", "west"}[i%2], 4+i/2))
	}
	s, err := scenario.Parse("scaling.yaml", fmt.Appendf(nil, `
seed: %d
duration: 28s
zones: 3
regions: {east: 3, west: 3}
trunks: [{between: [east, west], delay: 35ms, loss: 0.5%%}]
meetings:
  - {name: talk, attendees: {east: 70, west: 10}, senders: {east: 1, west: 1}, join_over: 2s, attendee_turnover: 20%%, activity: {chat: 3},
     views: [{share: 100%%, mode: explicit, stage: low, tiles: 1, tile_layer: low}]}
events: [%s]
`, seed, strings.Join(events, ", ")+fault))
	if err != nil {
		t.Fatal(err)
	}
	var log strings.Builder
	result := sim.Run(s, sim.Options{Moderated: true, Webhooks: true, Log: &log})
	if failure := result.Failure(); failure != "" {
		t.Errorf("%s\n%s", fault, failure)
	}
	if left := strings.Count(log.String(), "has left the cluster"); left < 8-strings.Count(fault, "crash") {
		t.Errorf("%s\n%d relays have left", fault, left)
	}
}

func forScalingSeeds(t *testing.T, test func(t *testing.T, seed int)) {
	t.Helper()
	t.Parallel()
	for seed := range *scalingSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			test(t, seed)
		})
	}
}

func TestAClusterGrowsAndShrinksInAMeeting(t *testing.T) {
	forScalingSeeds(t, func(t *testing.T, seed int) { scaling(t, seed, "") })
}

func TestAClusterGrowsAndShrinksBesideAFault(t *testing.T) {
	forScalingSeeds(t, func(t *testing.T, seed int) {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		faults := []string{
			"crash: random, restart_after: 2s, disk: empty", "crash: random, restart_after: 2s", "pause: random, for: 2s", "isolate: random, for: 3s",
			"partition: [[east], [west]], for: 3s",
		}
		scaling(t, seed, fmt.Sprintf(", {at: %ds, within: 2s, %s}", []int{3, 9, 11}[random.IntN(3)], faults[seed%len(faults)]))
	})
}
