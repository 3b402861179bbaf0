package event

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/recording"
	"trunkline/internal/relay/relaytest"
)

func TestAMuteOnASideWithNoRecorderKeepsAVoiceOutOfTheRecording(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		w, idle := tapeFarFromMostVoters(t)
		began := w.started("east-1")
		w.api(idle[0], "PUT /attendees/ada/muted/microphone", "", http.StatusAccepted)
		muted := time.Since(began)
		w.notDecided("east-1", "DELETE /attendees/ada/muted/microphone")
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
	t.Parallel()
	for name, stopsInTheCut := range map[string]bool{"it goes on": false, "it stops before the heal": true} {
		t.Run(name, func(t *testing.T) {
			inTaping(t, func(_ *testing.T, w *taping) {
				w.start()
				time.Sleep(5 * time.Second)
				w.cut(west...)
				time.Sleep(5 * time.Second)
				w.api("east-1", "DELETE /attendees/ada/muted/microphone", "", http.StatusAccepted, "If-Match", `"0"`)
				time.Sleep(2 * time.Second)
				w.held("west-1", "PUT /attendees/ada/muted/microphone", "If-Match", `"0"`)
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
	relaytest.Virtual(t, func(t *testing.T) {
		w := tape(t, newStore(t, address, "undone").kept)
		w.join("west-1", "bea", token.Speaker)
		w.start()
		time.Sleep(5 * time.Second)
		w.cut(west...)
		time.Sleep(5 * time.Second)
		w.api("east-1", "DELETE /attendees/ada/muted/microphone", "", http.StatusAccepted, "If-Match", `"0"`)
		time.Sleep(2 * time.Second)
		w.held("west-1", "PUT /attendees/ada/muted/microphone", "If-Match", `"0"`)
		heard := w.listen(10 * time.Second)
		time.Sleep(2 * time.Second)
		w.notDecided("west-1", "DELETE /recording")
		time.Sleep(30 * time.Second)
		w.stop()
		time.Sleep(10 * time.Second)
		w.cut()
		time.Sleep(time.Minute)
		w.awaitDrop()
		if count := w.notPlayed("east-1", heard); count > 0 {
			t.Errorf("%d of the %d sounds are not played", count, len(heard))
		}
	})
}

func TestAHoldThatIsLiftedTakesNothingElseFromTheRecording(t *testing.T) {
	inTapingRuledFromTheWest(t, func(t *testing.T, w *taping) {
		w.start()
		time.Sleep(5 * time.Second)
		w.cut(west...)
		time.Sleep(5 * time.Second)
		w.held("east-1", "PUT /attendees/ada/muted/microphone")
		time.Sleep(2 * time.Second)
		during := w.listen(5 * time.Second)
		w.api("east-1", "DELETE /attendees/ada/muted/microphone", "", http.StatusServiceUnavailable)
		after := w.listen(10 * time.Second)
		w.cut()
		time.Sleep(10 * time.Second)
		w.stop()
		time.Sleep(30 * time.Second)
		if lost := w.notPlayed("west-1", after); len(during) > 0 || len(after) < 150 || lost > 0 {
			t.Errorf("%d sounds were heard in the hold, and of %d after it %d are not played", len(during), len(after), lost)
		}
	})
}
