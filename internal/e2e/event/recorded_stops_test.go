package event

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"trunkline/internal/lab/known"
	"trunkline/internal/recording"
	"trunkline/protocol"
)

// stopTwiceInACut has a cut-off recorder stop at 10 s, and the others at 16 s.
func (w *taping) stopTwiceInACut() {
	w.start()
	time.Sleep(9 * time.Second)
	w.locked(func() { w.counts = false })
	time.Sleep(time.Second)
	holders := w.onDisk()
	w.cut(holders[len(holders)-1])
	if reply := w.api(holders[len(holders)-1], "DELETE /recording", "", http.StatusServiceUnavailable); !strings.Contains(reply, `"applied":true`) {
		w.t.Fatalf("the stop gets %s", reply)
	}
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

func TestARecordingEndsAtAStopThatOnlyACutOffRecorderHeard(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		w.stopTwiceInACut()
		before := w.contents("east-1").Seconds
		w.cut()
		time.Sleep(40 * time.Second)
		if after := w.contents("east-1").Seconds; before < 16 || after < 10 || after > 12 {
			t.Errorf("it had %v s, and has %v s after the heal", before, after)
		}
		w.whole("west-1")
	})
}

func TestAStopBeyondACutTakesBackNoSoundThatAReaderWasGiven(t *testing.T) {
	known.Bug(t, "bug-a-stop-beyond-a-cut-shortens-a-recording", "are taken back", func(t *testing.T) {
		inTaping(t, func(t *testing.T, w *taping) {
			w.stopTwiceInACut()
			given := w.sounds("east-1")
			w.cut()
			time.Sleep(40 * time.Second)
			if count := w.notPlayed("east-1", given); count > 0 {
				t.Errorf("%d of the %d sounds are taken back", count, len(given))
			}
		})
	})
}
