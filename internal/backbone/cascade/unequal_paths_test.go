package cascade_test

import (
	"testing"
	"time"

	"trunkline/protocol"
)

// Every pair of relays has the same round trip. The way to the gateway is the short one, and so is the way back from
// its heirs, so the news of its death comes sooner than any round trip suggests. The world fails the test on a copy.
func TestNothingThatADeadGatewayHasReadCrossesAgainOnPathsOfUnequalDelay(t *testing.T) {
	for try := range 6 {
		w := newWorld(t, []int{3, 3}, "ab")
		w.shape("ab", 0, 0)
		home, viewer, victim := w.inland(0)[0], w.inland(1)[0], w.gateway("b", "a")
		w.longer = map[[2]string]time.Duration{}
		for _, near := range w.layout.Regions[0].Relays {
			for _, far := range w.layout.Regions[1].Relays {
				long := [2]string{near.Name, far.Name}
				if far.Name == victim.Name {
					long = [2]string{far.Name, near.Name}
				}
				w.longer[long] = 40 * time.Millisecond
			}
		}
		home.publish(1, 1)
		viewer.watch(protocol.Medium)
		w.run(8*time.Second + time.Duration(try)*6*time.Millisecond)
		since := w.now
		w.cut = map[[2]string]bool{{victim.Name, viewer.Name}: true} // so the viewer lacks the last that it has read
		w.run(20 * time.Millisecond)
		victim.down, victim.dead = true, true
		if w.run(2 * time.Second); viewer.longestGap(protocol.Medium, since) > 500*time.Millisecond {
			t.Errorf("the picture stood for %v", viewer.longestGap(protocol.Medium, since))
		}
	}
}
