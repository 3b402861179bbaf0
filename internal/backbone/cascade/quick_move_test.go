package cascade_test

import (
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/protocol"
)

func TestASenderThatIsBackWithinATrunksRoundTripLosesNoPacket(t *testing.T) {
	for away := 5 * time.Millisecond; away <= 80*time.Millisecond; away += 5 * time.Millisecond {
		w := newWorld(t, []int{3, 1, 1}, "ab", "bc")
		w.shape("ab", 0, 0)
		w.shape("bc", 0, 0)
		old, home, far := w.relays["a0"], w.relays["a1"], w.relays["c0"]
		old.publish(1, 1)
		w.watchEverywhere()
		w.run(3 * time.Second)
		old.paused = media.AllLayers
		old.send(feed.Unpublish{Source: media.KeyOf(meeting, 1), Incarnation: 1})
		w.run(away)
		moved := w.now
		home.publish(1, 2)
		w.run(2 * time.Second)
		if gap := far.longestGap(protocol.Low, moved); gap > 200*time.Millisecond {
			t.Errorf("after %v away, the far relay had no frame for %v", away, gap)
		}
	}
}

// The old home hears of the move first, and asks the new one while its neighbour's demand still stands.
func TestASendersOldHomeDrawsNoNeighboursKeyframe(t *testing.T) {
	for lag := time.Duration(0); lag < time.Millisecond; lag += 50 * time.Microsecond {
		w := newWorld(t, []int{3, 1}, "ab")
		old, home, slow := w.relays["a0"], w.relays["a1"], w.relays["a2"]
		old.publish(1, 1)
		w.watchEverywhere()
		w.run(time.Second)
		old.paused = media.AllLayers
		old.send(feed.Unpublish{Source: firstSource, Incarnation: 1})
		w.run(30 * time.Millisecond)
		moved := w.now
		slow.stoppedUntil, home.gated = moved.Add(lag), true
		home.publish(1, 2)
		w.run(10 * time.Millisecond)
		slow.send(feed.WantKeyframe{Source: firstSource, Incarnation: 2})
		w.run(time.Second)
		if gap := slow.longestGap(protocol.Low, moved); gap > 200*time.Millisecond {
			t.Errorf("a neighbour that heard %v later had no frame for %v", lag, gap)
		}
	}
}

// It needs no second keyframe: its picture is back as soon as the link's loss is known.
func TestANeighbourWithNoLinkToASendersNewHomeGetsItsOpeningKeyframe(t *testing.T) {
	for _, cut := range []map[[2]string]bool{{{"a1", "a2"}: true}, {{"a2", "a1"}: true}, {{"a1", "a2"}: true, {"a2", "a1"}: true}} {
		for before := time.Duration(0); before <= 600*time.Millisecond; before += 100 * time.Millisecond {
			w := newWorld(t, []int{3})
			old, home, isolated := w.relays["a0"], w.relays["a1"], w.relays["a2"]
			old.publish(1, 1)
			w.watchEverywhere()
			w.run(3 * time.Second)
			w.cut = cut
			w.run(before)
			old.paused = media.AllLayers
			old.send(feed.Unpublish{Source: firstSource, Incarnation: 1})
			w.run(30 * time.Millisecond)
			moved := w.now
			home.gated = true
			home.publish(1, 2)
			for range 10 {
				w.run(100 * time.Millisecond)
				isolated.send(feed.WantKeyframe{Source: firstSource, Incarnation: 2})
			}
			if gap := isolated.longestGap(protocol.Low, moved); gap > 800*time.Millisecond-before {
				t.Errorf("with %v cut %v before the move, it had no frame for %v", cut, before, gap)
			}
		}
	}
}
