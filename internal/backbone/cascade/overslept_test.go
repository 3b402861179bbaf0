package cascade_test

import (
	"testing"
	"time"

	"trunkline/internal/backbone/link"
	"trunkline/protocol"
)

func TestAStopThatOutlastsALeaseCostsNoKeyframe(t *testing.T) {
	for _, name := range []string{"a1", "b0"} {
		for _, stop := range []time.Duration{link.Lease + 20*time.Millisecond, 700 * time.Millisecond} {
			w := newWorld(t, []int{2, 1}, "ab")
			w.shape("ab", 0, 0)
			home, viewer := w.relays["a0"], w.relays[name]
			home.publish(1, 1)
			viewer.watch(protocol.High)
			w.run(3 * time.Second)
			since := w.now
			home.gated = true
			viewer.stop(stop)
			if w.run(3 * time.Second); viewer.longestGap(protocol.High, since) > stop+time.Second {
				t.Errorf("%s stopped for %v, and with no keyframe its picture stood for %v", name, stop, viewer.longestGap(protocol.High, since))
			}
		}
	}
}
