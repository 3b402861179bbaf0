package cascade_test

import (
	"testing"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/protocol"
)

const mainFeed, backupFeed, person protocol.SourceID = 11, 12, 13

func (r *relay) encode(id protocol.SourceID, participant string) {
	r.publishAs(feed.Source{Meeting: meeting, ID: id, Incarnation: 1, Participant: participant, Encoder: true})
}

func (w *world) expectSpeaker(id protocol.SourceID, after time.Duration, relays ...string) {
	w.t.Helper()
	w.run(after)
	for _, name := range relays {
		if got := w.relays[name].activeSpeaker; got != id {
			w.t.Fatalf("after %v the floor on %s is with %d, want %d", after, name, got, id)
		}
	}
}

// newStudio has an encoder on stage from a0, its backup on b0, and somebody on b1.
func newStudio(t *testing.T) *world {
	w := newWorld(t, []int{2, 2}, "ab")
	w.relays["b1"].send(feed.Watch{Meeting: meeting, Clients: 1})
	w.relays["a0"].encode(mainFeed, "studio")
	w.expectSpeaker(mainFeed, time.Second, "a0", "b1")
	w.relays["b0"].encode(backupFeed, "backup")
	w.expectSpeaker(mainFeed, 5*time.Second, "a0", "b0", "b1")
	return w
}

func TestABackupEncoderGetsTheFloor(t *testing.T) {
	for name, test := range map[string]struct {
		fault  func(home *relay)
		within time.Duration
	}{
		"its relay dies":      {func(home *relay) { home.down = true }, 1800 * time.Millisecond},
		"its relay drains":    {func(home *relay) { home.Mesh.Drain() }, 400 * time.Millisecond},
		"it falls silent":     {func(home *relay) { home.paused = media.AllLayers }, 1900 * time.Millisecond},
		"it is only repeated": {func(home *relay) { home.repeats = true }, 1900 * time.Millisecond},
		"it ends": {func(home *relay) {
			home.send(feed.Unpublish{Meeting: meeting, Source: media.KeyOf(meeting, mainFeed), Incarnation: 1, Ended: true})
		}, 300 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			w := newStudio(t)
			test.fault(w.relays["a0"])
			w.expectSpeaker(backupFeed, test.within, "b0", "b1")
			w.relays["a0"].paused = 0
			w.expectSpeaker(backupFeed, 5*time.Second, "b0", "b1")
		})
	}
}

func TestARestartedEncoderTakesTheFloorFromItsLastSession(t *testing.T) {
	w := newStudio(t)
	w.relays["a1"].encode(14, "studio")
	w.expectSpeaker(14, time.Second, "a0", "a1", "b1")
	w.expectSpeaker(14, 3*time.Second, "a0", "a1", "b1")
}

func TestAnEncoderLeavesAPersonTheFloor(t *testing.T) {
	w := newStudio(t)
	w.relays["a1"].publish(person, 1)
	w.relays["a1"].send(feed.TakeFloor{Source: media.KeyOf(meeting, person)})
	w.expectSpeaker(person, 2*time.Second, "a0", "b0")
	w.relays["a1"].down = true
	w.expectSpeaker(person, 3*time.Second, "a0", "b0")
}

func TestAPersonsClaimBeatsAnEncodersThatCrossesIt(t *testing.T) {
	for wait := time.Duration(0); wait < 200*time.Millisecond; wait += 10 * time.Millisecond {
		w := newStudio(t)
		w.relays["a1"].publish(person, 1)
		w.relays["a0"].send(feed.Unpublish{Meeting: meeting, Source: media.KeyOf(meeting, mainFeed), Incarnation: 1, Ended: true})
		w.run(wait)
		w.relays["a1"].send(feed.TakeFloor{Source: media.KeyOf(meeting, person)})
		w.expectSpeaker(person, time.Second, "a1", "b0", "b1")
	}
}

func inRegionB(relay cluster.Relay) bool { return relay.Region == 1 }

func TestABackupOnTheOnlySurvivorGetsTheFloor(t *testing.T) {
	w := newWorld(t, []int{2})
	w.relays["a1"].encode(backupFeed, "studio")
	w.run(time.Second)
	w.relays["a0"].encode(mainFeed, "studio")
	w.expectSpeaker(mainFeed, time.Second, "a0", "a1")
	w.relays["a0"].down = true
	w.expectSpeaker(backupFeed, 1800*time.Millisecond, "a1")
}

func TestABackupThatWasCutOffGivesTheFloorBack(t *testing.T) {
	w := newStudio(t)
	w.separate(inRegionB)
	w.expectSpeaker(backupFeed, 5*time.Second, "b0", "b1")
	w.cut = nil
	w.expectSpeaker(mainFeed, 4*time.Second, "a0", "b0", "b1")
}

func TestAnEncoderBeyondACutLeavesAPersonTheFloor(t *testing.T) {
	for _, heardOfThem := range []bool{false, true} {
		w := newWorld(t, []int{2, 2}, "ab")
		if heardOfThem {
			w.relays["b0"].send(oneClient)
		}
		w.relays["a1"].publish(person, 1)
		w.relays["a1"].send(feed.TakeFloor{Source: media.KeyOf(meeting, person)})
		w.run(time.Second)
		w.separate(inRegionB)
		w.relays["b0"].encode(mainFeed, "studio")
		w.expectSpeaker(mainFeed, 25*time.Second, "b0")
		w.cut = nil
		w.expectSpeaker(person, 5*time.Second, "a1", "b0")
	}
}

func TestEncodersThatBeginTogetherSettleOnOne(t *testing.T) {
	for _, second := range []string{"studio", "backup"} {
		w := newWorld(t, []int{2, 2}, "ab")
		w.relays["a0"].encode(mainFeed, "studio")
		w.relays["b0"].encode(backupFeed, second)
		w.run(2 * time.Second)
		activeSpeaker, claim := w.relays["a0"].activeSpeaker, w.relays["a0"].claim
		if w.expectSpeaker(activeSpeaker, 3*time.Second, "a0", "b0"); activeSpeaker == 0 || w.relays["a0"].claim != claim {
			t.Errorf("beside %q the floor is with %d, and has been claimed again", second, activeSpeaker)
		}
	}
}

func TestAPinnedEncoderHasItsBackup(t *testing.T) {
	w := newStudio(t)
	w.relays["a1"].encode(14, "studio")
	w.pin(media.PinOf(mainFeed, protocol.Camera, "studio", 0))
	w.expectSpeaker(mainFeed, 2*time.Second, "a1", "b1")
	w.relays["a0"].paused = media.AllLayers
	w.expectSpeaker(14, 2*time.Second, "a1", "b1")
}

// Going live publishes both anew in another room, in any order, with the dates that they had.
func TestTheLaterEncoderKeepsTheFloorInAnotherRoom(t *testing.T) {
	w := newWorld(t, []int{2, 2}, "ab")
	w.relays["a0"].publishAs(feed.Source{Meeting: meeting, ID: mainFeed, Incarnation: 1, Participant: "studio", Encoder: true, Since: 2000})
	w.relays["a0"].send(feed.TakeFloor{Source: media.KeyOf(meeting, mainFeed)})
	w.run(50 * time.Millisecond)
	w.relays["a1"].publishAs(feed.Source{Meeting: meeting, ID: backupFeed, Incarnation: 1, Participant: "studio", Encoder: true, Since: 1000})
	for range 300 {
		w.expectSpeaker(mainFeed, 10*time.Millisecond, "a0")
	}
}

func TestAnEncoderThatEndsBeyondACutLeavesAPersonTheFloor(t *testing.T) {
	for _, untilTheHeal := range []time.Duration{time.Second, 30 * time.Second} { // its entry has expired by the second
		w := newWorld(t, []int{2, 2}, "ab")
		w.relays["a1"].publish(person, 1)
		w.relays["a1"].send(feed.TakeFloor{Source: media.KeyOf(meeting, person)})
		w.relays["b0"].encode(mainFeed, "studio")
		w.run(time.Second)
		w.separate(inRegionB)
		w.expectSpeaker(mainFeed, 25*time.Second, "b0")
		w.relays["b0"].send(feed.Unpublish{Meeting: meeting, Source: media.KeyOf(meeting, mainFeed), Incarnation: 1, Ended: true})
		w.run(untilTheHeal)
		w.cut = nil
		w.expectSpeaker(person, 5*time.Second, "a1", "b0")
	}
}

// Its entry outlasts a short interval, and its first picture may come after the next tick.
func TestAnEncoderThatIsListedAgainIsNotSilentAtOnce(t *testing.T) {
	w := newWorld(t, []int{2, 2}, "ab")
	home, key := w.relays["a0"], media.KeyOf(meeting, mainFeed)
	later := feed.Source{Meeting: meeting, ID: mainFeed, Incarnation: 1, Participant: "studio", Encoder: true, Since: 2000}
	w.relays["a1"].publishAs(feed.Source{Meeting: meeting, ID: backupFeed, Incarnation: 1, Participant: "studio", Encoder: true, Since: 1000})
	home.publishAs(later)
	w.expectSpeaker(mainFeed, 3*time.Second, "a0", "a1")
	home.paused = media.AllLayers
	home.send(feed.Unpublish{Meeting: meeting, Source: key, Incarnation: 1, Ended: true})
	w.expectSpeaker(backupFeed, 3*time.Second, "a0", "a1")
	home.send(feed.Publish{Source: later}, feed.TakeFloor{Source: key})
	w.expectSpeaker(mainFeed, time.Second, "a0", "a1")
	home.paused = 0
	w.expectSpeaker(mainFeed, 3*time.Second, "a0", "a1")
}
