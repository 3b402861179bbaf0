package event

import (
	"net/http"
	"testing"
	"time"

	"trunkline/internal/lab/known"
	"trunkline/internal/recording"
)

func TestAVoiceThatWasMutedBeyondACutIsNotRecorded(t *testing.T) {
	known.Bug(t, "bug-a-voice-muted-beyond-a-cut-is-recorded", "after the mute", func(t *testing.T) {
		inTaping(t, func(t *testing.T, w *taping) {
			w.start()
			began := time.Now()
			time.Sleep(5 * time.Second)
			w.cut(west...)
			time.Sleep(5 * time.Second)
			w.api("west-1", "PUT /attendees/ada/muted/microphone", "", http.StatusAccepted)
			muted := time.Since(began)
			time.Sleep(15 * time.Second)
			w.cut()
			time.Sleep(10 * time.Second)
			w.stop()
			var last time.Duration
			for _, s := range w.samples("west-1") {
				if s.Track == recording.Voice {
					last = s.At
				}
			}
			if late := last - muted; late > 2*recording.PieceSpan {
				t.Errorf("the voice goes on for %v after the mute", late)
			}
		})
	})
}
