package cascade_test

import (
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/feed"
	"trunkline/protocol"
)

const mainFeed, backupFeed, person protocol.SourceID = 11, 12, 13

func (r *relay) encode(id protocol.SourceID, participant string) {
	r.publishAs(feed.Source{Meeting: meeting, ID: id, Incarnation: 1, Participant: participant, Encoder: true})
}

func (w *world) expectFloor(id protocol.SourceID, after time.Duration, relays ...string) {
	w.t.Helper()
	w.run(after)
	for _, name := range relays {
		if got := w.relays[name].floor; got != id {
			w.t.Fatalf("after %v the floor on %s is with %d, want %d", after, name, got, id)
		}
	}
}

// newStudio has an encoder on stage from a0, its backup on b0, and somebody on b1.
func newStudio(t *testing.T) *world {
	w := newWorld(t, []int{2, 2}, "ab")
	w.relays["b1"].send(feed.Watch{Meeting: meeting, Clients: 1})
	w.relays["a0"].encode(mainFeed, "studio")
	w.expectFloor(mainFeed, time.Second, "a0", "b1")
	w.relays["b0"].encode(backupFeed, "backup")
	w.expectFloor(mainFeed, 5*time.Second, "a0", "b0", "b1")
	return w
}

func TestABackupEncoderGetsTheFloor(t *testing.T) {
	for name, test := range map[string]struct {
		fault  func(home *relay)
		within time.Duration
	}{
		"its relay dies":   {func(home *relay) { home.down = true }, 1800 * time.Millisecond},
		"its relay drains": {func(home *relay) { home.Mesh.Drain() }, 400 * time.Millisecond},
		"it falls silent":  {func(home *relay) { home.paused = media.AllLayers }, 1900 * time.Millisecond},
		"it ends": {func(home *relay) {
			home.send(feed.Unpublish{Meeting: meeting, Source: media.KeyOf(meeting, mainFeed), Incarnation: 1, Ended: true})
		}, 300 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			w := newStudio(t)
			test.fault(w.relays["a0"])
			w.expectFloor(backupFeed, test.within, "b0", "b1")
			w.relays["a0"].paused = 0
			w.expectFloor(backupFeed, 5*time.Second, "b0", "b1")
		})
	}
}

func TestARestartedEncoderTakesTheFloorFromItsLastSession(t *testing.T) {
	w := newStudio(t)
	w.relays["a1"].encode(14, "studio")
	w.expectFloor(14, time.Second, "a0", "a1", "b1")
	w.expectFloor(14, 3*time.Second, "a0", "a1", "b1")
}

func TestAnEncoderLeavesAPersonTheFloor(t *testing.T) {
	w := newStudio(t)
	w.relays["a1"].publish(person, 1)
	w.relays["a1"].send(feed.TakeFloor{Source: media.KeyOf(meeting, person)})
	w.expectFloor(person, 2*time.Second, "a0", "b0")
	w.relays["a1"].down = true
	w.expectFloor(person, 3*time.Second, "a0", "b0")
}

func TestAPersonsClaimBeatsAnEncodersThatCrossesIt(t *testing.T) {
	for wait := time.Duration(0); wait < 200*time.Millisecond; wait += 10 * time.Millisecond {
		w := newStudio(t)
		w.relays["a1"].publish(person, 1)
		w.relays["a0"].send(feed.Unpublish{Meeting: meeting, Source: media.KeyOf(meeting, mainFeed), Incarnation: 1, Ended: true})
		w.run(wait)
		w.relays["a1"].send(feed.TakeFloor{Source: media.KeyOf(meeting, person)})
		w.expectFloor(person, time.Second, "a1", "b0", "b1")
	}
}
