package cascade_test

import (
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
)

// Source 1 speaks, then source 2, which leaves. A relay gets its first client once the entry of 2 has expired.
func TestALateRelayAgreesThatNobodyHasTheFloor(t *testing.T) {
	w := newWorld(t, []int{2, 1}, "ab")
	home, other, late := w.relays["a0"], w.relays["a1"], w.relays["b0"]
	home.camera(meeting, 1, 1)
	other.camera(meeting, 2, 1)
	w.run(time.Second)
	home.send(feed.TakeFloor{Source: media.KeyOf(meeting, 1)})
	w.run(time.Second)
	other.send(feed.TakeFloor{Source: media.KeyOf(meeting, 2)})
	w.run(time.Second)
	other.send(feed.Unpublish{Meeting: meeting, Source: media.KeyOf(meeting, 2), Incarnation: 1, Ended: true})
	w.run(30 * time.Second)

	late.send(feed.Watch{Meeting: meeting, Clients: 1})
	w.run(time.Minute)
	if late.activeSpeaker != home.activeSpeaker || late.activeSpeaker != other.activeSpeaker {
		t.Errorf("after a minute the floor is with %d on a0, %d on a1 and %d on b0", home.activeSpeaker, other.activeSpeaker, late.activeSpeaker)
	}
}

// An Ago below zero dates a claim as a clock that is ahead would.
func TestAClaimBeatsAVacatedOneFromAClockThatIsAhead(t *testing.T) {
	w := newWorld(t, []int{2, 1}, "ab")
	stays, ahead, late := w.relays["a0"], w.relays["a1"], w.relays["b0"]
	stays.send(feed.Watch{Meeting: meeting, Clients: 1})
	ahead.camera(meeting, 2, 1)
	ahead.send(feed.TakeFloor{Source: media.KeyOf(meeting, 2), Ago: -time.Hour})
	w.run(time.Second)
	ahead.send(feed.Unpublish{Meeting: meeting, Source: media.KeyOf(meeting, 2), Incarnation: 1, Ended: true})
	w.run(30 * time.Second)
	late.camera(meeting, 3, 1)
	w.run(time.Second)
	late.send(feed.TakeFloor{Source: media.KeyOf(meeting, 3)})
	if w.run(time.Second); stays.activeSpeaker != 3 || ahead.activeSpeaker != 3 || late.activeSpeaker != 3 {
		t.Errorf("the floor is with %d on a0, %d on a1 and %d on b0", stays.activeSpeaker, ahead.activeSpeaker, late.activeSpeaker)
	}
}

func TestTheLoserOfATieDoesNotInheritTheFloor(t *testing.T) {
	w := newWorld(t, []int{1, 1}, "ab")
	loser, winner := w.relays["a0"], w.relays["b0"]
	loser.camera(meeting, 2, 1)
	winner.camera(meeting, 3, 1)
	w.run(time.Second)
	loser.send(feed.TakeFloor{Source: media.KeyOf(meeting, 2)})
	winner.send(feed.TakeFloor{Source: media.KeyOf(meeting, 3)})
	w.run(time.Second)
	winner.send(feed.Unpublish{Meeting: meeting, Source: media.KeyOf(meeting, 3), Incarnation: 1, Ended: true})
	w.run(time.Second)
	loser.send(feed.Publish{Source: feed.Source{Meeting: meeting, ID: 2, Incarnation: 1, Turns: 1}})
	if w.run(time.Second); loser.activeSpeaker != 0 || winner.activeSpeaker != 0 {
		t.Errorf("the floor is with %d on a0 and %d on b0", loser.activeSpeaker, winner.activeSpeaker)
	}
}

func TestASpeakerThatHasExpiredBehindACutHasTheFloorAgain(t *testing.T) {
	w := newWorld(t, []int{1, 1}, "ab")
	home, far := w.relays["a0"], w.relays["b0"]
	home.camera(meeting, 2, 1)
	far.send(feed.Watch{Meeting: meeting, Clients: 1})
	home.send(feed.TakeFloor{Source: media.KeyOf(meeting, 2)})
	w.run(time.Second)
	w.shape("ab", 0, 1)
	if w.run(30 * time.Second); far.activeSpeaker != 0 {
		t.Fatal("the speaker has not expired")
	}
	w.shape("ab", 0, 0)
	if w.run(10 * time.Second); home.activeSpeaker != 2 || far.activeSpeaker != 2 {
		t.Errorf("the floor is with %d on a0 and %d on b0", home.activeSpeaker, far.activeSpeaker)
	}
}

func TestASpeakerWhoseCameraEndsAndReturnsInACutHasTheFloorNowhere(t *testing.T) {
	for _, rest := range []time.Duration{0, 3 * time.Second} {
		w := newWorld(t, []int{2, 2}, "ab")
		home := w.relays["a0"]
		w.watchEverywhere()
		home.send(adasCamera(1), feed.TakeFloor{Source: media.KeyOf(meeting, 2)})
		w.expectSpeaker(2, 3*time.Second, "a0", "b1")
		w.shape("ab", 0, 1)
		w.run(time.Second)
		home.send(adaStops(true), adasCamera(1))
		w.run(rest)
		w.shape("ab", 0, 0)
		w.expectSpeaker(0, 4*time.Second, "a0", "a1", "b0", "b1")
	}
}

func TestASpeakerWhoResumesWhereNobodyKnewOfTheClaimKeepsTheFloorEverywhere(t *testing.T) {
	w := newWorld(t, []int{1, 3}, "ab")
	w.relays["a0"].camera(meeting, 1, 1)
	w.relays["a0"].send(feed.TakeFloor{Source: media.KeyOf(meeting, 1)})
	w.relays["b0"].camera(meeting, 2, 1)
	w.run(time.Second)
	w.relays["b0"].send(feed.TakeFloor{Source: media.KeyOf(meeting, 2)})
	w.run(time.Second)
	next := w.inland(1)[len(w.inland(1))-1]
	w.relays["b0"].down = true
	next.camera(meeting, 2, 2)
	w.expectSpeaker(2, 5*time.Second, "a0", next.Name)
}
