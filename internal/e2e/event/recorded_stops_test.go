package event

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"trunkline/internal/config"
	"trunkline/internal/recording"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

// stopTwiceInACut asks a cut-off recorder to stop at 13 s, and the others at 19 s.
func (w *taping) stopTwiceInACut() {
	w.start()
	time.Sleep(9 * time.Second)
	holders := w.onDisk()
	w.cut(holders[len(holders)-1])
	time.Sleep(3 * time.Second)
	w.notDecided(holders[len(holders)-1], "DELETE /recording")
	time.Sleep(6 * time.Second)
	w.stop()
}

// sounds has the numbers of those of ada that a reader is given.
func (w *taping) sounds(relay string) (numbers []uint32) {
	for _, s := range w.samples(relay) {
		if s.Track == recording.Voice && s.Source == w.ada.Source(protocol.Microphone) && s.Data != nil {
			numbers = append(numbers, numberOf(s.Data))
		}
	}
	return numbers
}

// notPlayed counts the sounds, of some, that a reader is not given.
func (w *taping) notPlayed(relay string, sounds []uint32) int {
	given := w.sounds(relay)
	return len(slices.DeleteFunc(slices.Clone(sounds), func(n uint32) bool { return slices.Contains(given, n) }))
}

func TestARecordingGoesOnAfterAStopThatACutOffRecorderRefused(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		w.stopTwiceInACut()
		before := w.contents("east-1").Seconds
		w.cut()
		time.Sleep(40 * time.Second)
		if after := w.contents("east-1").Seconds; before < 18 || after != before {
			t.Errorf("it had %v s, and has %v s after the heal", before, after)
		}
		w.whole("west-1")
	})
}

func TestAStopBeyondACutTakesBackNoSoundThatAReaderWasGiven(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		w.stopTwiceInACut()
		given := w.sounds("east-1")
		w.cut()
		time.Sleep(40 * time.Second)
		if count := w.notPlayed("east-1", given); count > 0 {
			t.Errorf("%d of the %d sounds are taken back", count, len(given))
		}
	})
}

// tapeFarFromMostVoters has three regions with no recorder, which decide when they are cut off from the rest.
func tapeFarFromMostVoters(t *testing.T) (w *taping, idle []string) {
	regions := []relaytest.Region{{Name: "east", Relays: 3}, {Name: "west", Relays: 1}, {Name: "north", Relays: 1}, {Name: "south", Relays: 1}, {Name: "far", Relays: 1}}
	w = tapeIn(&world{relaytest.Describe(t, config.Limits{}, regions...), t}, config.Recordings{})
	w.start()
	time.Sleep(5 * time.Second)
	idle = slices.DeleteFunc([]string{"west-1", "north-1", "south-1", "far-1"}, func(relay string) bool { return slices.Contains(w.onDisk(), relay) })
	w.cut(idle...)
	time.Sleep(8 * time.Second)
	return w, idle
}

func TestAStopOnASideWithNoRecorderEndsTheRecordingThere(t *testing.T) {
	t.Parallel()
	for name, request := range map[string]string{"a stop": "DELETE /recording", "an ending": "DELETE "} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			relaytest.Virtual(t, func(t *testing.T) {
				w, idle := tapeFarFromMostVoters(t)
				w.notDecided("east-1", request)
				time.Sleep(4 * time.Second)
				w.locked(func() { w.counts = false })
				stopped := time.Since(w.started("east-1")).Seconds()
				w.api(idle[0], request, "", http.StatusAccepted)
				time.Sleep(8 * time.Second)
				var before [len(w.played)][]uint32
				w.locked(func() { before, w.counts = w.played, true })
				after := w.listen(20 * time.Second)
				w.locked(func() { w.played, w.counts = before, false })
				w.cut()
				time.Sleep(40 * time.Second)
				if count := w.countOnDisks(after); count > 0 || len(after) == 0 {
					t.Errorf("the disks have %d of the %d sounds after the stop", count, len(after))
				}
				if got := w.contents("east-1"); got.State != recording.Ready || got.Seconds > stopped+7 {
					t.Errorf("after a stop at %.1f s, the API has %+v", stopped, got.Listing)
				}
				w.whole("east-1")
			})
		})
	}
}
