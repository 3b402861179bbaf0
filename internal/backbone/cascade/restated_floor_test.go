package cascade_test

import (
	"math"
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
)

func TestARestatedClaimDoesNotUndoALaterOne(t *testing.T) {
	for name, lead := range map[string]time.Duration{"that is known": time.Second, "that is on its way": time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, []int{2, 2}, "ab")
			w.relays["a0"].publish(1, 1)
			w.relays["b0"].publish(2, 1)
			w.run(time.Second)
			w.relays["a0"].send(feed.TakeFloor{Source: media.KeyOf(meeting, 1), Ago: 500 * time.Millisecond})
			w.expectSpeaker(1, 2*time.Second, "a0", "b0")
			w.relays["b0"].send(feed.TakeFloor{Source: media.KeyOf(meeting, 2)})
			w.run(lead)
			w.relays["a0"].send(feed.TakeFloor{Source: media.KeyOf(meeting, 1), Ago: 2*time.Second + lead})
			w.expectSpeaker(2, time.Second, "a0", "b0")
		})
	}
}

// adaSpeaks gives source 2 the floor, and returns the version that she is told.
func adaSpeaks(w *world) uint64 {
	w.relays["a0"].send(feed.TakeFloor{Source: media.KeyOf(meeting, 2)})
	w.run(200 * time.Millisecond)
	return w.relays["a0"].claim
}

// adaRestates on her next relay. She has only just heard that she was the active speaker.
func adaRestates(r *relay, version uint64) {
	r.send(oneClient, adasCamera(2), feed.TakeFloor{Source: media.KeyOf(meeting, 2), Ago: time.Millisecond, Claim: version})
}

// a2 is new to the meeting.
func TestAFloorThatWasHeardOfLateUndoesNoLaterClaim(t *testing.T) {
	for _, next := range []string{"a1", "a2"} {
		for _, lead := range []time.Duration{2 * time.Millisecond, 500 * time.Millisecond} {
			forEachWrongClock(t, func(_ *testing.T, w *world) {
				version := adaSpeaks(w)
				w.relays["b0"].send(feed.TakeFloor{Source: media.KeyOf(meeting, 3)})
				w.relays["a0"].down = true
				w.run(lead)
				adaRestates(w.relays[next], version)
				w.expectSpeaker(3, 3*time.Second, "a1", next, "b0")
			})
		}
	}
}

func TestAFloorThatIsRestatedByItsVersionBeatsAnEarlierClaim(t *testing.T) {
	for _, next := range []string{"a1", "a2"} {
		for _, away := range []time.Duration{time.Second, 30 * time.Second} {
			forEachWrongClock(t, func(_ *testing.T, w *world) {
				w.relays["b0"].send(feed.TakeFloor{Source: media.KeyOf(meeting, 3)})
				w.run(time.Second)
				version := adaSpeaks(w)
				w.relays["a0"].down = true
				w.run(away)
				adaRestates(w.relays[next], version)
				w.expectSpeaker(2, 3*time.Second, "a1", next, "b0")
			})
		}
	}
}

func TestAClaimThatWasLostWithItsRelayIsRestatedByItsVersion(t *testing.T) {
	forEachWrongClock(t, func(_ *testing.T, w *world) {
		w.relays["b0"].send(feed.TakeFloor{Source: media.KeyOf(meeting, 3)})
		w.run(time.Second)
		w.cut = map[[2]string]bool{{"a0", "a1"}: true, {"a0", "a2"}: true, {"a0", "b0"}: true}
		version := adaSpeaks(w)
		w.relays["a0"].down = true
		w.expectSpeaker(3, time.Second, "a1")
		adaRestates(w.relays["a1"], version)
		w.expectSpeaker(2, 3*time.Second, "a1", "b0")
	})
}

func TestAVersionThatIsTooHighLocksNobodyOutOfTheFloor(t *testing.T) {
	forEachWrongClock(t, func(_ *testing.T, w *world) {
		adaRestates(w.relays["a1"], math.MaxUint64)
		w.expectSpeaker(2, time.Second, "a1", "b0")
		w.relays["b0"].send(feed.TakeFloor{Source: media.KeyOf(meeting, 3)})
		w.expectSpeaker(3, time.Second, "a1", "b0")
	})
}
