package cascade_test

import (
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/wire"
	"trunkline/internal/feed"
	"trunkline/protocol"
)

// Each relay of a chain leaves media unread for a while, and keeps its links. No one wait is too long, but their sum can be.
func TestMediaThatHasWaitedTooLongInAllIsDropped(t *testing.T) {
	for wait, playing := range map[time.Duration]string{
		wire.MaxLate / 4: "abc", wire.MaxLate * 2 / 5: "ab", wire.MaxLate * 2 / 3: "a", wire.MaxLate + time.Millisecond: "",
	} {
		w := newWorld(t, []int{1, 1, 1}, "ab", "bc")
		w.relays["a0"].publish(1, 1)
		w.watchEverywhere()
		for _, r := range w.relays {
			r.behind = wait
		}
		w.run(time.Second)
		since := w.now
		w.run(time.Second)
		for name, r := range w.relays {
			if plays := r.longestGap(protocol.High, since) < time.Second; plays != slices.Contains([]byte(playing), name[0]) {
				t.Errorf("with a wait of %v at each relay, %s plays: %t", wait, name, plays)
			}
		}
	}
}

// The first home is cut off and does not know that its sender has left. It is back when no tombstone is left.
func TestAnEndedSourceIsNeverListedAgain(t *testing.T) {
	w := newWorld(t, []int{1, 1, 1}, "ab", "bc")
	first, next, viewer := w.relays["a0"], w.relays["b0"], w.relays["c0"]
	first.publish(1, 1)
	w.watchEverywhere()
	w.shape("ab", 0, 1)
	next.send(feed.Unpublish{Meeting: meeting, Source: firstSource, Incarnation: 2, Ended: true})
	w.run(time.Minute)
	w.shape("ab", 0, 0)
	for range 100 {
		if w.run(100 * time.Millisecond); len(viewer.sources)+len(next.sources) > 0 {
			t.Fatalf("it is listed again: %v, %v", next.sources, viewer.sources)
		}
	}
	if !viewer.Mesh.Reachable(viewer.Mesh.Relay(cluster.IDOf("a0"))) {
		t.Error("the cut has not healed")
	}
}

func TestASourceThatOnlyExpiredIsListedAgain(t *testing.T) {
	w := newWorld(t, []int{1, 1}, "ab")
	w.relays["a0"].publish(1, 1)
	w.watchEverywhere()
	w.shape("ab", 0, 1)
	if w.run(time.Minute); len(w.relays["b0"].sources) > 0 {
		t.Fatal("it has not expired")
	}
	w.shape("ab", 0, 0)
	w.run(3 * time.Second)
	w.relays["b0"].send(feed.WantKeyframe{Source: firstSource, Incarnation: 1, Layer: protocol.High})
	w.expectPlaying("ab", 2*time.Second, 300*time.Millisecond)
}
