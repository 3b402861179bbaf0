package sim_test

import (
	"fmt"
	"strings"
	"testing"

	"trunkline/internal/lab/scenario"
	"trunkline/internal/lab/sim"
)

func TestRelaysShedAsFarAsTheirThrottleAsksAndRecover(t *testing.T) {
	t.Parallel()
	for share, want := range map[string]struct{ lowers, dropsTiles bool }{"300%": {false, false}, "45%": {true, true}} {
		t.Run(share, func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Parse("throttle", fmt.Appendf(nil, `
duration: 14s
regions: {a: 1, b: 1}
trunks: [{between: [a, b]}]
meetings: [{name: m, attendees: {a: 4, b: 4}, senders: {a: 5, b: 4}, join_over: 500ms, audio: {}}]
events: [{at: 4s, throttle: all, to: %s, for: 6s}]`, share))
			if err != nil {
				t.Fatal(err)
			}
			var log strings.Builder
			result := sim.Run(s, sim.Options{Log: &log})
			during, after, _ := strings.Cut(log.String(), "end of throttle")
			lowers, dropsTiles := strings.Contains(during, `"reason":"overloaded"`), strings.Contains(during, "gives up all tiles")
			if lowers != want.lowers || dropsTiles != want.dropsTiles {
				t.Errorf("told of overload: %t; gave up tiles: %t", lowers, dropsTiles)
			}
			if recovered := strings.Count(after, "gives up nothing"); lowers && recovered != 2 {
				t.Errorf("%d of 2 relays recovered", recovered)
			}
			if stage := *result.Clients.Events[0].StageAllShare; stage < 0.9 {
				t.Errorf("the stage played for %.2f of the time", stage)
			}
			if lost := strings.Count(during, "link lost"); result.Failure() != "" || lost > 0 {
				t.Errorf("%d links were lost\n%s", lost, result.Failure())
			}
		})
	}
}
