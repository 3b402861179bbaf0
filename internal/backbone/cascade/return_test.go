package cascade_test

import (
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
)

func TestASourceThatIsBackFromAnotherHomeIsListedOnceThatHasVouched(t *testing.T) {
	for name, away := range map[string]time.Duration{"at once": time.Second, "after its entry has expired": 30 * time.Second} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, []int{2, 1}, "ab")
			first, second, viewer := w.relays["a0"], w.relays["a1"], w.relays["b0"]
			viewer.send(feed.Watch{Meeting: meeting, Clients: 1})
			first.camera(meeting, 1, 1)
			w.run(time.Second)
			first.send(feed.Unpublish{Meeting: meeting, Source: firstSource, Incarnation: 1, Ended: true})
			w.run(away)
			second.paused = media.AllLayers
			second.camera(meeting, 1, 2)
			w.run(2 * time.Second)
			if viewer.Request(w.now, 1, feed.Watch{Meeting: meeting, Clients: 1}); len(viewer.sources) != 0 {
				t.Fatalf("%v are listed, though the sender has not been heard", viewer.sources)
			}
			second.paused = 0
			if took := viewer.awaitSource(1, 2); took > time.Second {
				t.Errorf("it was listed after %v", took)
			}
		})
	}
}

func TestASourceThatItsHomePublishesAgainIsListedAtOnce(t *testing.T) {
	w := newWorld(t, []int{1, 1}, "ab")
	w.shape("ab", 0, 0)
	home, viewer := w.relays["a0"], w.relays["b0"]
	viewer.send(feed.Watch{Meeting: meeting, Clients: 1})
	home.camera(meeting, 1, 1)
	w.run(time.Second)
	home.send(feed.Unpublish{Meeting: meeting, Source: firstSource, Incarnation: 1, Ended: true})
	w.run(time.Second)
	home.camera(meeting, 1, 1)
	if took := viewer.awaitSource(1, 1); took > 40*time.Millisecond {
		t.Errorf("it was listed after %v, across a trunk of 30 ms", took)
	}
}
