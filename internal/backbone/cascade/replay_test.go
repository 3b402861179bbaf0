package cascade_test

import (
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
	"trunkline/internal/feed"
	"trunkline/protocol"
)

// The far relay's stream began after its keyframe, which only the home has. It asks for that keyframe and for
// the rest, in either order. The relay between them must pass on all of the replay, which is older than the rest.
func TestAskingForTheRestDoesNotCutAKeyframesReplayShort(t *testing.T) {
	const lead = 100 * time.Millisecond
	for restAt := time.Duration(0); restAt <= 3*lead; restAt += 10 * time.Millisecond {
		w := newWorld(t, []int{1, 1, 1}, "ab", "bc")
		w.shape("ab", 8*units.Mbps, 0) // so that the replay takes a while
		w.shape("bc", 0, 0)
		home, viewer := w.relays["a0"], w.relays["c0"]
		viewer.send(feed.Watch{Meeting: meeting, Clients: 1})
		w.run(5 * time.Second)
		home.publish(1, 1)
		home.gated = true
		w.run(300 * time.Millisecond)
		viewer.send(feed.Want{Meeting: meeting, Source: 1, Layers: media.Only(protocol.High)})
		w.run(250 * time.Millisecond)
		w.at(w.now.Add(restAt), func() {
			viewer.AskRest(firstSource, protocol.High)
			viewer.advance()
		})
		if w.run(lead); len(viewer.frames[protocol.High]) > 0 {
			t.Fatal("it has had the keyframe without a replay")
		}
		viewer.send(feed.WantKeyframe{Source: firstSource, Incarnation: 1, Layer: protocol.High})
		w.run(600 * time.Millisecond)
		if gap := viewer.longestGap(protocol.High, w.now.Add(-2*lead)); gap > lead {
			t.Errorf("the rest was asked for %v after the keyframe: %d frames came, and the stream does not play", restAt-lead, len(viewer.frames[protocol.High]))
		}
	}
}
