package witness

import (
	"testing"
	"time"

	"trunkline/internal/lab/scenario"
)

func TestLostDisksExcuseOnlyWhatMayNotHaveSpread(t *testing.T) {
	for _, victims := range [][]string{{"east-1", "east-2"}, {"east-1", "west-1"}, {"east-1", "east-2", "west-1", "west-2"}} {
		r := newRig(t, func(s *scenario.Scenario) {
			for _, victim := range victims {
				s.Events = append(s.Events, scenario.Event{At: 10 * time.Second, Kind: scenario.Crash, Victim: victim})
			}
		})
		for i := range victims {
			r.strike(i)
		}
		for acked, want := range map[time.Duration]bool{4 * time.Second: len(victims) < 4, 9 * time.Second: false, 12 * time.Second: true} {
			if got := r.collector.unpromised().owes(&Deed{Acked: at(acked)}); got != want {
				t.Errorf("after the loss of %v, an ack at %v is owed: %t", victims, acked, got)
			}
		}
	}
}
