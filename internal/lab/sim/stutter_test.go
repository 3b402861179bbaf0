package sim_test

import (
	"fmt"
	"testing"

	"trunkline/internal/lab/scenario"
	"trunkline/internal/lab/sim"
)

func runWithEvent(t *testing.T, event string) *sim.Result {
	t.Helper()
	s, err := scenario.Parse("event", fmt.Appendf(nil,
		`{duration: 8s, regions: {a: 1}, meetings: [{name: m, senders: {a: 1}, attendees: {a: 2}, join_over: 100ms}], events: [%s]}`, event))
	if err != nil {
		t.Fatal(err)
	}
	return run(s)
}

func TestAStutterStallsARelayForAsLongAsItLasts(t *testing.T) {
	t.Parallel()
	// Each stop is 100 to 400 ms, and a gap counts from 200 ms.
	frozen := func(lasts string) float64 {
		return runWithEvent(t, "{at: 1s, stutter: a-1, stop: 400ms, run: 40ms, for: "+lasts+"}").Clients.FrozenSeconds
	}
	if short, long := frozen("1s"), frozen("5s"); short > 1.5 || long < 2.5 {
		t.Errorf("frozen for %.1f s by a stutter of 1 s, and for %.1f s by one of 5 s", short, long)
	}
}
