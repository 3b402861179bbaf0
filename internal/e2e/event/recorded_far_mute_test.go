package event

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/lab/known"
	"trunkline/internal/recording"
	"trunkline/internal/relay/relaytest"
)

func TestAMuteOnASideWithNoRecorderKeepsAVoiceOutOfTheRecording(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		w.start()
		began := time.Now()
		time.Sleep(5 * time.Second)
		idle := slices.DeleteFunc(slices.Clone(west), func(relay string) bool { return slices.Contains(w.onDisk(), relay) })
		w.cut(idle...)
		time.Sleep(5 * time.Second)
		w.api(idle[0], "PUT /attendees/ada/muted/microphone", "", http.StatusAccepted)
		muted := time.Since(began)
		time.Sleep(10 * time.Second)
		w.cut()
		time.Sleep(10 * time.Second)
		w.stop()
		voice := slices.DeleteFunc(w.samples("east-1"), func(s recording.Sample) bool { return s.Track != recording.Voice })
		if late := voice[len(voice)-1].At - muted; late > 2*recording.PieceSpan {
			t.Errorf("the voice goes on for %v after the mute", late)
		}
	})
}

func TestAMuteThatIsUndoneAtAHealTakesNothingFromTheRecording(t *testing.T) {
	for name, stopsInTheCut := range map[string]bool{"it goes on": false, "it stops before the heal": true} {
		t.Run(name, func(t *testing.T) {
			inTaping(t, func(_ *testing.T, w *taping) {
				w.start()
				time.Sleep(5 * time.Second)
				w.cut(west...)
				time.Sleep(5 * time.Second)
				w.api("east-1", "DELETE /attendees/ada/muted/microphone", "", http.StatusAccepted, "If-Match", `"0"`)
				time.Sleep(2 * time.Second)
				w.api("west-1", "PUT /attendees/ada/muted/microphone", "", http.StatusServiceUnavailable, "If-Match", `"0"`)
				time.Sleep(10 * time.Second)
				if stopsInTheCut {
					w.stop()
				}
				w.locked(func() { w.counts = false })
				w.cut()
				time.Sleep(10 * time.Second)
				w.api("east-1", "DELETE /recording", "", http.StatusNoContent)
				time.Sleep(time.Minute)
				w.isReady()
			})
		})
	}
}

func TestAMuteThatIsUndoneAtAHealTakesNothingFromARecordingInTheBucket(t *testing.T) {
	t.Parallel()
	address := startSeaweedFS(t) // skips without it
	known.Bug(t, "bug-an-undone-mute-erases-a-voice", "are not played", func(t *testing.T) {
		relaytest.Virtual(t, func(t *testing.T) {
			w := tape(t, newStore(t, address, "undone").kept)
			w.join("west-1", "bea", token.Speaker) // or the west's copy is incomplete, and stays
			w.start()
			time.Sleep(5 * time.Second)
			w.cut(west...)
			time.Sleep(5 * time.Second)
			w.api("east-1", "DELETE /attendees/ada/muted/microphone", "", http.StatusAccepted, "If-Match", `"0"`)
			time.Sleep(2 * time.Second)
			w.api("west-1", "PUT /attendees/ada/muted/microphone", "", http.StatusServiceUnavailable, "If-Match", `"0"`)
			heard := w.listen(10 * time.Second)
			time.Sleep(2 * time.Second)
			w.api("west-1", "DELETE /recording", "", http.StatusAccepted)
			time.Sleep(30 * time.Second)
			relaytest.Await(t, "the west to drop its copy", func() bool {
				return !slices.ContainsFunc(w.onDisk(), func(relay string) bool { return slices.Contains(west, relay) })
			})
			w.stop()
			time.Sleep(10 * time.Second)
			w.cut()
			time.Sleep(time.Minute)
			w.awaitDrop()
			if count := w.notPlayed("east-1", heard); count > 0 {
				t.Errorf("%d of the %d sounds are not played", count, len(heard))
			}
		})
	})
}
