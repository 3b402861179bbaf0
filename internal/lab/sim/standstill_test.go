package sim_test

import (
	"fmt"
	"strings"
	"testing"

	"trunkline/internal/lab/invent"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/lab/sim"
)

// withEvents is a seed's cluster and meetings, with other faults than its own.
func withEvents(t *testing.T, seed uint64, events ...string) *scenario.Scenario {
	t.Helper()
	text, _, _ := strings.Cut(invent.Scenario(seed, invent.Size{}), "events:\n")
	s, err := scenario.Parse("invented", fmt.Appendf(nil, "%sduration: 14s\nevents: [%s]\n", text, strings.Join(events, ", ")))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// standstill stops every relay, or all traffic between them, for 0.4 to 5 s.
func standstill(t *testing.T, seed uint64) *sim.Result {
	var events []string
	for _, relay := range withEvents(t, seed).Relays() {
		events = append(events, fmt.Sprintf("{at: 3s, %s: %s, for: %dms}", []string{"pause", "isolate"}[seed/2%2], relay.Name, 420+seed*397%4500))
	}
	return runSeed(withEvents(t, seed, events...))
}

// shortStops pauses three relays in turn, each for about as long as its links last.
func shortStops(t *testing.T, seed uint64) *sim.Result {
	var events []string
	for i, victim := range []string{"busiest", "speaker-home", "busiest-transit"} {
		events = append(events, fmt.Sprintf("{at: %dms, pause: %s, for: %dms}", 1500+3700*i, victim, 380+seed*397%350))
	}
	return runSeed(withEvents(t, seed, events...))
}

func TestAStandstillOfTheWholeCluster(t *testing.T) {
	t.Parallel()
	sweep(t, "standstill", func(uint64, *sim.Result) {})
}

func TestShortStops(t *testing.T) {
	t.Parallel()
	sweep(t, "stops", func(uint64, *sim.Result) {})
}
