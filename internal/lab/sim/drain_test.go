package sim_test

import (
	"encoding/json"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/known"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/lab/sim"
)

const drainGapMs = 300

func TestThoseWhoLeaveADrainingRelayKeepTheirPictures(t *testing.T) {
	t.Parallel()
	last := uint64(6)
	if *wide {
		last = 24
	}
	for seed := uint64(1); seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if gaps := restartInTurn(t, seed); gaps.Count < 100 || gaps.P99 == nil || *gaps.P99 > drainGapMs {
				text, _ := json.Marshal(gaps)
				t.Errorf("gaps in ms: %s", text)
			}
		})
	}
}

func TestNoneWhoLeavesADrainingRelayHasAGap(t *testing.T) {
	t.Parallel()
	known.Bug(t, "bug-a-gap-at-a-drain", "a gap of", func(t *testing.T) {
		for seed := uint64(1); seed <= 300; seed++ { // about one in 25 shows it
			if longest := restartInTurn(t, seed).Max; longest != nil && *longest > drainGapMs {
				t.Fatalf("seed %d: a gap of %.0f ms", seed, *longest)
			}
		}
	})
}

func restartInTurn(t *testing.T, seed uint64) audit.Summary {
	s, err := scenario.Load("../../../scenarios/faults/rolling-restart.yaml")
	if err != nil {
		t.Fatal(err)
	}
	s.Seed = seed
	s.ScaleAudience(0.4)
	result := run(s)
	if failure := result.Failure(); failure != "" {
		t.Fatal(failure)
	}
	return result.Clients.DrainGapDisplaced
}

func TestARelayThatADrainWillCutOffSaysSoBeforeItEnds(t *testing.T) {
	t.Parallel()
	for cluster, want := range map[string]bool{
		"regions: {a: 1, b: 1, c: 2}\ntrunks: [{between: [a, b], delay: 20ms}, {between: [b, c], delay: 20ms}]": true,
		"regions: {a: 1, b: 1}\ntrunks: [{between: [a, b], delay: 20ms}]":                                       false,
	} {
		s, err := scenario.Parse("drain", []byte(cluster+`
duration: 5s
meetings: [{name: main, senders: {b: 3}, attendees: {b: 3}, join_over: 500ms}]
events: [{at: 1500ms, drain: b-1}]`))
		if err != nil {
			t.Fatal(err)
		}
		var log strings.Builder
		sim.Run(s, sim.Options{Log: &log})
		before, _, drained := strings.Cut(log.String(), "b-1 has drained")
		if said := strings.Contains(before, "a-1 stranded: true"); !drained || said != want {
			t.Errorf("%s\ndrained: %t; stranded before that: %t", cluster, drained, said)
		}
	}
}

// Its clients have the most time to move again if they are told while the draining relay still plays.
func TestARelayThatADrainWillCutOffWaitsForNoTrunk(t *testing.T) {
	t.Parallel()
	s, err := scenario.Parse("drain", []byte(`
regions: {a: 1, b: 1, c: 2}
trunks: [{between: [a, b], delay: 80ms}, {between: [b, c], delay: 80ms}]
duration: 5s
meetings: [{name: main, senders: {b: 3}, attendees: {b: 3}, join_over: 500ms}]
events: [{at: 2s, drain: b-1}]`))
	if err != nil {
		t.Fatal(err)
	}
	var log strings.Builder
	sim.Run(s, sim.Options{Log: &log})
	said := regexp.MustCompile(`(?m)^(\S+) a-1 stranded: true`).FindStringSubmatch(log.String())
	if said == nil {
		t.Fatal("a-1 never said that it is stranded")
	}
	if at, err := time.ParseDuration(said[1]); err != nil || at > 2500*time.Millisecond {
		t.Errorf("a-1 said that it is stranded at %s", said[1])
	}
}
