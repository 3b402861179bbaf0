package cascade_test

import (
	"fmt"
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
)

func (w *world) crashFor(name string, down time.Duration) {
	old := w.relays[name]
	old.down = true
	w.run(down)
	w.start(old.Relay)
}

func TestABackupEncoderGetsTheFloorFromARestartedRelay(t *testing.T) {
	for _, regions := range [][]int{{1, 2}, {2, 2}, {4, 2}} {
		for home := range regions[0] {
			for _, down := range []time.Duration{0, 100 * time.Millisecond, 500 * time.Millisecond} {
				t.Run(fmt.Sprint(regions, home, down), func(t *testing.T) {
					w, name := newWorld(t, regions, "ab"), fmt.Sprint("a", home)
					w.relays["b1"].send(feed.Watch{Meeting: meeting, Clients: 1})
					w.relays[name].encode(mainFeed, "studio")
					w.expectSpeaker(mainFeed, time.Second, "b1")
					w.relays["b0"].encode(backupFeed, "backup")
					w.expectSpeaker(mainFeed, 2*time.Second, "b0", "b1")
					w.crashFor(name, down)
					w.expectSpeaker(backupFeed, 2*time.Second-down, "b0", "b1")
					if !w.relays["b1"].sources[mainFeed].Unreachable {
						t.Error("the first encoder is listed as in reach")
					}
				})
			}
		}
	}
}

func TestAPinOnARestartedRelaysSourceHoldsNobodyBack(t *testing.T) {
	w := newStudio(t)
	w.pin(media.Pin{Source: mainFeed})
	w.relays["b1"].publish(person, 1)
	w.run(time.Second)
	w.crashFor("a0", 3*time.Second)
	w.expectSpeaker(backupFeed, 2*time.Second, "b0", "b1")
	w.relays["b1"].send(feed.TakeFloor{Source: media.KeyOf(meeting, person)})
	w.expectSpeaker(person, time.Second, "b0", "b1")
}

func TestAHomeThatOnlyPausedKeepsItsSources(t *testing.T) {
	w := newStudio(t)
	w.relays["a0"].publish(person, 1)
	w.run(time.Second)
	w.relays["a0"].stop(time.Second)
	w.run(2500 * time.Millisecond)
	for range 60 {
		if w.run(100 * time.Millisecond); w.relays["b1"].sources[person].Unreachable {
			t.Fatal("its source is listed as out of reach")
		}
	}
}
