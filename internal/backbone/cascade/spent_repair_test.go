package cascade_test

import (
	"testing"
	"time"

	"trunkline/protocol"
)

func TestAPacketThatWasLostWithItsLinkDrawsAKeyframeAtOnce(t *testing.T) {
	const stop = 470 * time.Millisecond
	w := newWorld(t, []int{1, 1}, "ab")
	w.shape("ab", 0, 0)
	far := w.relays["b0"]
	w.relays["a0"].publish(1, 1)
	far.watch(protocol.Low)
	w.run(3 * time.Second)
	stopped := w.now
	far.stoppedUntil = stopped.Add(stop)
	w.shape("ab", 0, 1)
	w.run(100 * time.Millisecond)
	w.shape("ab", 0, 0)
	w.run(2 * time.Second)
	if gap := far.longestGap(protocol.Low, stopped.Add(stop)); gap > 350*time.Millisecond {
		t.Errorf("after the stop it had no frame for %v", gap)
	}
}
