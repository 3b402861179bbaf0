package cascade_test

import (
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
)

func TestARequestThatWaitedInsideARelayUndoesNoLaterClaim(t *testing.T) {
	w := newWorld(t, []int{1, 1}, "ab")
	slow, other := w.relays["a0"], w.relays["b0"]
	slow.camera(meeting, 1, 1)
	other.camera(meeting, 2, 1)
	w.run(time.Second)
	expect := func(what string, activeSpeaker int) {
		t.Helper()
		if w.run(time.Second); int(slow.activeSpeaker) != activeSpeaker || int(other.activeSpeaker) != activeSpeaker {
			t.Errorf("after %s the floor is with %d on a0 and %d on b0, not %d", what, slow.activeSpeaker, other.activeSpeaker, activeSpeaker)
		}
	}
	old := feed.TakeFloor{Source: media.KeyOf(meeting, 1), Asked: w.now}
	w.run(time.Second)
	other.send(feed.TakeFloor{Source: media.KeyOf(meeting, 2), Asked: w.now})
	w.run(time.Second)
	slow.send(old)
	expect("an old claim", 2)

	old.Asked = w.now
	w.run(time.Second)
	slow.send(old)
	expect("a late claim with none after it", 1)
}

func TestClaimsThatWaitedTogetherTakeEffectInTheirOrder(t *testing.T) {
	w := newWorld(t, []int{1})
	slow, asked := w.relays["a0"], w.now
	slow.camera(meeting, 2, 1)
	slow.camera(meeting, 3, 1)
	w.run(time.Second)
	slow.send(feed.TakeFloor{Source: media.KeyOf(meeting, 3), Asked: asked}, feed.TakeFloor{Source: media.KeyOf(meeting, 2), Asked: asked})
	w.expectSpeaker(2, time.Second, "a0")
}

func TestAnOldClaimLosesToALaterOneOfTheSamePerson(t *testing.T) {
	w := newWorld(t, []int{1})
	home := w.relays["a0"]
	home.send(feed.Watch{Meeting: meeting, Clients: 1}, adasCamera(1))
	home.send(feed.Publish{Source: feed.Source{Meeting: meeting, ID: 3, Incarnation: 1, Participant: "ada", Kind: media.Screen}})
	w.run(time.Second)
	home.send(feed.TakeFloor{Source: media.KeyOf(meeting, 2)})
	w.run(300 * time.Millisecond)
	home.send(feed.TakeFloor{Source: media.KeyOf(meeting, 3), Ago: 550 * time.Millisecond})
	w.expectSpeaker(2, time.Second, "a0")
}

func TestALateClaimBeatsOneThatWasKnownBeforeItWhateverItsClock(t *testing.T) {
	w := newWorld(t, []int{1, 1}, "ab")
	w.ahead = map[string]time.Duration{"b0": time.Minute}
	w.start(w.relays["b0"].Relay)
	slow, fast := w.relays["a0"], w.relays["b0"]
	slow.camera(meeting, 2, 1)
	fast.camera(meeting, 3, 1)
	w.run(3 * time.Second)
	fast.send(feed.TakeFloor{Source: media.KeyOf(meeting, 3)})
	w.expectSpeaker(3, time.Second, "a0", "b0")
	asked := w.now
	w.run(time.Second)
	slow.send(feed.TakeFloor{Source: media.KeyOf(meeting, 2), Asked: asked})
	w.expectSpeaker(2, time.Second, "a0", "b0")
}

// A claim is acknowledged when it is read. After a resume it then waits for its source's first packet.
func TestAClaimThatWaitedBrieflyUndoesNoLaterOne(t *testing.T) {
	for _, rivalsHome := range []string{"a0", "a1", "b0"} {
		for _, wait := range []time.Duration{time.Millisecond, 30 * time.Millisecond, 350 * time.Millisecond} {
			t.Run(rivalsHome+" "+wait.String(), func(t *testing.T) {
				w := newWorld(t, []int{2, 1}, "ab")
				home, other := w.relays["a0"], w.relays[rivalsHome]
				home.camera(meeting, 3, 1)
				other.camera(meeting, 2, 1)
				w.run(time.Second)
				first := feed.TakeFloor{Source: media.KeyOf(meeting, 3), Asked: w.now}
				w.run(2 * time.Millisecond)
				other.send(feed.TakeFloor{Source: media.KeyOf(meeting, 2), Asked: w.now})
				w.run(wait)
				home.send(first)
				w.expectSpeaker(2, time.Second, "a0", rivalsHome)
			})
		}
	}
}
