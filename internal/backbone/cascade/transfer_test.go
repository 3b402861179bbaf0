package cascade_test

import (
	"testing"
	"time"

	"trunkline/protocol"
)

// The only keyframe reaches b while the way beyond is down. With a lag, the last transfer overtakes the packets that it is for.
func TestRegionsThatComeBackInTurnAllStartFromOneKeyframe(t *testing.T) {
	for _, lag := range []time.Duration{0, 200 * time.Millisecond} {
		w := newWorld(t, []int{1, 1, 1, 1}, "ab", "bc", "cd")
		w.sever("b0c0", "c0d0")
		w.run(time.Second)
		w.late[[2]string{"b0", "c0"}] = lag
		w.relays["a0"].publish(1, 1)
		w.relays["a0"].gated = true
		for _, name := range []string{"b0", "c0", "d0"} {
			w.relays[name].watch(protocol.Low)
		}
		w.run(200 * time.Millisecond)
		w.sever("c0d0")
		for len(w.relays["c0"].sources) == 0 {
			w.run(time.Millisecond)
		}
		w.sever()
		w.run(2 * time.Second)
		for _, name := range []string{"b0", "c0", "d0"} {
			if gap := w.relays[name].longestGap(protocol.Low, w.now.Add(-time.Second)); gap >= time.Second {
				t.Errorf("with a lag of %v, %s waits for another keyframe", lag, name)
			}
		}
	}
}
