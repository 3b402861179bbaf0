package sim_test

import (
	"fmt"
	"strings"
	"testing"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/lab/sim"
)

// outage runs a cluster in which the first relays of each region die for good, and returns its story.
func outage(t *testing.T, cluster string, regions []string, hit int) string {
	t.Helper()
	text := cluster + "\nduration: 14s\nevents:\n"
	var people []string
	for _, region := range regions {
		people = append(people, region+": 12")
		for i := range hit {
			text += fmt.Sprintf("  - {at: 2s, crash: %s-%d}\n", region, i+1)
		}
	}
	text += fmt.Sprintf("meetings: [{name: main, senders: {a: 3}, attendees: {%s}, join_over: 500ms}]", strings.Join(people, ", "))
	s, err := scenario.Parse("outage", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	var story strings.Builder
	result := sim.Run(s, sim.Options{Log: &story})
	for _, name := range audit.PromiseNames { // sessions that have lost their majority are kept, so something is left
		if tally := result.Promises[name]; tally.Violations > 0 {
			t.Errorf("%s: %d, such as %s", name, tally.Violations, tally.Examples[0])
		}
	}
	return story.String()
}

func TestSurvivorsDoNotCountTheDeadAsAnotherSide(t *testing.T) {
	t.Parallel()
	const chain = `regions: {a: 5, b: 5, c: 5, d: 5}
trunks: [{between: [a, b], delay: 20ms}, {between: [b, c], delay: 20ms}, {between: [c, d], delay: 20ms}]`
	for name, c := range map[string]struct {
		cluster string
		regions []string
		dead    int
	}{
		"one of two":              {"regions: {a: 2}", []string{"a"}, 1},
		"half":                    {"regions: {a: 12}", []string{"a"}, 6},
		"a rack of 16":            {"regions: {a: 32}", []string{"a"}, 16},
		"most of a chain of four": {chain, []string{"a", "b", "c", "d"}, 3},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			story := outage(t, c.cluster, c.regions, c.dead)
			if stranded := strings.Count(story, "stranded: true") - strings.Count(story, "stranded: false"); stranded != 0 {
				t.Errorf("%d relays stay stranded", stranded)
			}
		})
	}
}
