package cascade_test

import (
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
)

func stopsCamera(kind media.Kind, _ bool) bool { return kind == media.Camera }

// Two resumes with one token share an incarnation. The client gave up the one without its camera.
func TestAResumeThatWasGivenUpEndsNoSourceOfTheLiveOne(t *testing.T) {
	w := newWorld(t, []int{1, 2}, "ab")
	live, givenUp, viewer := w.relays["a0"], w.relays["b0"], w.relays["b1"]
	viewer.send(feed.Watch{Meeting: meeting, Clients: 1})
	givenUp.send(feed.Watch{Meeting: meeting, Clients: 1})
	w.run(time.Second)
	live.publish(1, 2)
	w.run(10 * time.Millisecond) // its entry is still crossing the trunk
	givenUp.EndEarlier(w.now, feed.Source{Meeting: meeting, ID: 1, Incarnation: 2})
	givenUp.advance()
	w.run(time.Second)
	for _, r := range []*relay{live, viewer} {
		if r.sources[1].Incarnation != 2 {
			t.Errorf("%s does not list the camera", r.Name)
		}
	}
}

// The home hears only of the unmute, so its sender never stops.
func TestASenderWhoWasMutedAndUnmutedInACutIsBackWhenItHeals(t *testing.T) {
	w := newWorld(t, []int{1, 1}, "ab")
	home, viewer := w.relays["a0"], w.relays["b0"]
	viewer.send(feed.Watch{Meeting: meeting, Clients: 1})
	home.publishAs(feed.Source{Meeting: meeting, ID: 1, Incarnation: 1, Participant: "ada", Kind: media.Camera})
	w.run(200 * time.Millisecond)
	w.cut = map[[2]string]bool{{"a0", "b0"}: true, {"b0", "a0"}: true}
	w.run(600 * time.Millisecond)
	viewer.Forbid(w.now, meeting, "ada", stopsCamera)
	viewer.advance()
	w.run(200 * time.Millisecond)
	if len(viewer.sources) != 0 {
		t.Fatal("the muted camera is still listed")
	}
	w.cut = nil
	w.run(time.Second)
	home.Forbid(w.now, meeting, "ada", func(media.Kind, bool) bool { return false }) // the unmute
	home.advance()
	w.run(time.Second)
	if len(viewer.sources) != 1 {
		t.Error("2 s after the cut, the camera is not listed")
	}
}

func TestAnEndingEndsTheAbsentSourcesOfItsMeetingAndNoneOfTheNext(t *testing.T) {
	for _, earlier := range []time.Duration{0, time.Minute} {
		w := newPinnedAda(t)
		w.relays["a0"].send(adaStops(false))
		w.run(time.Second)
		for _, member := range w.layout.Relays() {
			r := w.relays[member.Name]
			r.ForbidAll(w.now, meeting, r.Mesh.Version(w.now.Add(-earlier), 0))
		}
		far := w.relays["b0"]
		far.send(oneClient)
		w.run(time.Second)
		if _, listed := far.sources[2]; listed != (earlier > 0) || far.pinned != listed {
			t.Errorf("after an ending of %v ago, listed is %t and pinned %t", earlier, listed, far.pinned)
		}
	}
}

func TestAPlaceInTheAudienceEndsNoSourceOfAHostWhoIsBetweenRelays(t *testing.T) {
	for _, host := range []bool{true, false} {
		w, camera := newPinnedAda(t), adasCamera(1)
		camera.Host = host
		w.relays["a0"].send(camera)
		w.run(time.Second)
		w.relays["a0"].down = true
		next := w.relays["a1"]
		next.Forbid(w.now, meeting, "ada", func(_ media.Kind, host bool) bool { return !host })
		w.run(2 * time.Second)
		if _, listed := next.sources[2]; listed != host {
			t.Errorf("she is a host: %t, and listed: %t", host, listed)
		}
	}
}

func TestAnAbsentSourceThatHasAFullNameIsForbiddenByThat(t *testing.T) {
	for name, listed := range map[string]int{"https://one.test#ada": 0, "trunkline#ada": 1} {
		w := newWorld(t, []int{1, 1}, "ab")
		home, viewer, camera := w.relays["a0"], w.relays["b0"], adasCamera(1)
		camera.FullName = "https://one.test#ada"
		home.send(oneClient, camera)
		viewer.send(oneClient)
		w.run(3 * time.Second)
		home.send(adaStops(false))
		w.run(time.Second)
		viewer.Forbid(w.now, meeting, name, stopsCamera)
		viewer.advance()
		if w.run(time.Second); len(viewer.sources) != listed {
			t.Errorf("after a ruling on %s, %d sources are listed", name, len(viewer.sources))
		}
	}
}
