package cascade_test

import (
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
)

// forEachWrongClock has Ada's camera, source 2, on a0, and source 3 on b0. She is to move to a1.
func forEachWrongClock(t *testing.T, test func(t *testing.T, w *world)) {
	for _, name := range []string{"a0", "a1", "b0"} {
		for _, by := range []time.Duration{-4 * time.Second, 4 * time.Second} {
			t.Run(name+" ahead by "+by.String(), func(t *testing.T) {
				w := newWorld(t, []int{3, 1}, "ab")
				w.ahead = map[string]time.Duration{"a0": time.Minute, "a1": time.Minute, "a2": time.Minute, "b0": time.Minute}
				w.ahead[name] += by
				for _, member := range w.layout.Relays() {
					w.relays[member.Name].down = true
					w.start(member)
				}
				w.run(3 * time.Second)
				w.relays["a0"].send(oneClient, adasCamera(1))
				w.relays["a1"].send(oneClient)
				w.relays["b0"].camera(meeting, 3, 1)
				w.run(3 * time.Second)
				test(t, w)
			})
		}
	}
}

func TestARestatedClaimUndoesNoLaterOneThoughAClockIsWrong(t *testing.T) {
	for _, lead := range []time.Duration{time.Millisecond, 500 * time.Millisecond} {
		forEachWrongClock(t, func(_ *testing.T, w *world) {
			w.relays["a0"].send(feed.TakeFloor{Source: media.KeyOf(meeting, 2)})
			w.run(2 * time.Second)
			w.relays["a0"].send(adaStops(false))
			w.relays["b0"].send(feed.TakeFloor{Source: media.KeyOf(meeting, 3)})
			w.run(lead)
			w.relays["a1"].send(adasCamera(2), feed.TakeFloor{Source: media.KeyOf(meeting, 2), Ago: 1900*time.Millisecond + lead})
			w.expectSpeaker(3, time.Second, "a1", "b0")
		})
	}
}

func TestARestatedClaimBeatsAnEarlierOneThoughAClockIsWrong(t *testing.T) {
	forEachWrongClock(t, func(_ *testing.T, w *world) {
		w.relays["b0"].send(feed.TakeFloor{Source: media.KeyOf(meeting, 3)})
		w.run(2 * time.Second)
		w.relays["a1"].send(adasCamera(2), feed.TakeFloor{Source: media.KeyOf(meeting, 2), Ago: time.Second})
		w.expectSpeaker(2, time.Second, "a1", "b0")
	})
}

func TestARecorderThatComesLateLearnsWhenTheFloorWasTaken(t *testing.T) {
	w := newWorld(t, []int{1, 1}, "ab")
	w.relays["a0"].send(oneClient, adasCamera(1), feed.TakeFloor{Source: media.KeyOf(meeting, 2)})
	taken, late := w.now, w.relays["b0"]
	w.run(5 * time.Second)
	late.send(feed.Watch{Meeting: meeting, Records: true})
	if w.run(time.Second); late.speakerSince.Sub(taken).Abs() > 50*time.Millisecond {
		t.Errorf("it dates the claim %v late", late.speakerSince.Sub(taken))
	}
}
