package witness

import (
	"testing"
	"time"

	"trunkline/protocol"
)

func TestAJoinWaitsForALoweredSlotButNotForOneThatIsShed(t *testing.T) {
	for served, want := range map[bool]time.Duration{true: 1100 * ms, false: 300 * ms} { // it knocked 100 ms before the start
		r, lowered := newRig(t, nil), Want{Sender: stage.Sender, Layer: protocol.Low}
		v := r.watch(stage, tile)
		v.Status(at(100*ms), stage.Sender, protocol.LastMileCongested, served)
		r.play(v, 200*ms, time.Second, tile)
		r.play(v, time.Second, 2*time.Second, tile, lowered)
		if got := time.Duration(*r.finish(2 * time.Second).Join.Max) * ms; got != want {
			t.Errorf("with the stage served: %t, the join took %v; want %v", served, got, want)
		}
	}
}
