package sim_test

import (
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"trunkline/internal/lab/scenario"
	"trunkline/internal/lab/sim"
)

// straggle runs a tenth of a scenario of scenarios/stragglers, with other events if there are any, and holds it to every promise.
// With -seeds it does so for each.
func straggle(t *testing.T, name, events string, check func(*testing.T, tale, *sim.Result)) {
	t.Helper()
	text, err := os.ReadFile("../../../scenarios/stragglers/" + name + ".yaml")
	if err != nil {
		t.Fatal(err)
	}
	if events != "" {
		before, _, _ := strings.Cut(string(text), "events:")
		text = []byte(before + events)
	}
	first, last := uint64(1), uint64(1)
	if *seeds != "" {
		first, last = seedRange(t)
	}
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Parse(name, text)
			if err != nil {
				t.Fatal(err)
			}
			s.Seed = seed
			s.ScaleAudience(0.1)
			var log strings.Builder
			options := sim.Options{Log: &log}
			if *story {
				options.Log = io.MultiWriter(&log, os.Stdout)
			}
			result := sim.Run(s, options)
			if failure := result.Failure(); failure != "" {
				t.Error(failure)
			}
			t.Logf("%.1f frozen seconds", result.Clients.FrozenSeconds)
			check(t, strings.Split(log.String(), "\n"), result)
		})
	}
}

// resumes returns when clients joined some relays with a session that they had.
func (lines tale) resumes(relays string) []float64 {
	return lines.when(`^\S+ ` + relays + ` from a newcomer {"type":"join","id":1,"resume"`)
}

func TestASickRelayIsLeftWithinASecond(t *testing.T) {
	t.Parallel()
	for name, mostFrozen := range map[string]float64{
		"plain-quota35": 1.5, "plain-quota10": 2, "plain-stutter": 1.5, "speaker-quota20": 2, "gateway-quota35": 3, "gateway-quota10": 5,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			straggle(t, name, "", func(t *testing.T, lines tale, result *sim.Result) {
				began, moves := lines.when(`^\S+ (throttle|stutter) `)[0], lines.resumes(`\S+`)
				during := 0
				for _, at := range moves {
					if at > began && at < began+1 {
						during++
					} else if at < began+6 {
						t.Errorf("a client moved at %.2f s, and the fault began at %.2f s", at, began)
					}
				}
				if frozen := result.Clients.FrozenSeconds; during == 0 || frozen > mostFrozen {
					t.Errorf("%d clients moved, and there were %.1f frozen seconds", during, frozen)
				}
			})
		})
	}
}

func TestNobodyMovesWhileAllAreShortOrNoneIs(t *testing.T) {
	t.Parallel()
	for name, events := range map[string]string{
		"all at 80%":              "events: [{at: 5s, within: 1s, throttle: all, to: 80%, for: 6s}]",
		"all at 50%":              "",
		"a region at 40%":         "events: [{at: 5s, within: 1s, throttle: east, to: 40%, for: 6s}]",
		"a short pause":           "events: [{at: 5s, within: 1s, pause: east-3, for: 180ms}]",
		"a cut between two peers": "events: [{at: 5s, within: 1s, partition: [[east-1], [east-3]], for: 3s}]",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			straggle(t, "all-quota50", events, func(t *testing.T, lines tale, _ *sim.Result) {
				if moves, out := lines.resumes(`\S+`), lines.when("fault=lags"); len(moves)+len(out) > 0 {
					t.Errorf("clients moved at %v, and relays were out at %v", moves, out)
				}
			})
		})
	}
}

func TestBeingOutIsARank(t *testing.T) {
	t.Parallel()
	throttles := func(relays ...string) (events string) {
		for _, relay := range relays {
			events += "\n  - {throttle: " + relay + ", to: 30%}"
		}
		return "events:" + events
	}
	for name, events := range map[string]string{
		"sickness wanders":   throttles("east-1, at: 4s, for: 3s", "east-3, at: 7s, for: 3s", "east-4, at: 10s, for: 3s", "east-2, at: 13s, for: 3s"),
		"and comes back":     throttles("west-1, at: 4s, for: 3s", "west-2, at: 7s, for: 4s", "west-1, at: 11s, for: 4s"),
		"one machine's":      throttles("zone-a, at: 5s, for: 6s"),
		"most of the region": throttles("east-1, at: 5s, for: 6s", "east-2, at: 5s, for: 6s", "east-3, at: 5s, for: 6s"),
		"full neighbours":    throttles("east-3, at: 5s, for: 6s") + "\nrelay: {max_attendees: 12}",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			straggle(t, "plain-quota35", events, func(t *testing.T, lines tale, result *sim.Result) {
				if faults, frozen := len(lines.when(`^\S+ throttle `)), result.Clients.FrozenSeconds; frozen > 4*float64(faults) {
					t.Errorf("%d throttles cost %.1f frozen seconds", faults, frozen)
				}
			})
		})
	}
}
