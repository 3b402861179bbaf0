package cascade_test

import (
	"testing"
	"time"

	"trunkline/protocol"
)

// A burst of loss upstream is repaired a round trip later, by when the draining gateway's link may have stopped.
func TestAPacketThatIsRepairedAfterAHandoverCrossesOnTheNextLink(t *testing.T) {
	for lossAt := 240 * time.Millisecond; lossAt < 340*time.Millisecond; lossAt += 20 * time.Millisecond {
		w := newChain(t)
		home, viewer := w.inland(0)[0], w.inland(2)[0]
		home.publish(1, 1)
		viewer.watch(protocol.High)
		w.run(4 * time.Second)
		leaver, asked := w.gateway("c", "b"), home.asked
		leaver.Mesh.Drain()
		leaver.advance()
		w.run(lossAt)
		w.shape("ab", 0, 1)
		w.run(time.Second / 30)
		w.shape("ab", 0, 0)
		if w.run(2 * time.Second); home.asked != asked {
			t.Errorf("a loss %v into the drain took a keyframe", lossAt)
		}
	}
}
