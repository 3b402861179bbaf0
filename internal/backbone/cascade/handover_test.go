package cascade_test

import (
	"testing"
	"time"

	"trunkline/protocol"
)

// Every relay but the source's home drains and comes back, in turn. The world fails the test on a copy.
func TestAGatewayHandsOverWithNoKeyframeAndNoCopy(t *testing.T) {
	w := newWorld(t, []int{4, 3, 3}, "ab", "bc")
	home := w.relays["a3"]
	home.publish(1, 1)
	w.watchEverywhere()
	w.run(4 * time.Second)
	for _, member := range append(w.layout.Relays(), w.layout.Relays()...) {
		r := w.relays[member.Name]
		if r == home {
			continue
		}
		since, asked := w.now, home.asked
		for r.Mesh.Drain(); w.now == since || !r.Mesh.Drained(); {
			r.advance()
			w.run(time.Millisecond)
		}
		r.Mesh.Close(w.now)
		r.down = true
		took := w.now.Sub(since)
		w.run(2 * time.Second)
		var longest time.Duration
		for _, other := range w.relays {
			if !other.down {
				longest = max(longest, other.longestGap(protocol.High, since))
			}
		}
		t.Logf("%s drained in %v: the longest gap is %v, with %d keyframes", r.Name, took, longest, home.asked[protocol.High]-asked[protocol.High])
		if longest > 300*time.Millisecond || home.asked != asked {
			t.Errorf("%s: a gap of %v; keyframes asked for: %v, then %v", r.Name, longest, asked, home.asked)
		}
		w.start(member)
		w.relays[member.Name].watch(protocol.High)
		w.run(4 * time.Second)
	}
}
