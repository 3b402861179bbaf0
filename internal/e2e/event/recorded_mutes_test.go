package event

import (
	"net/http"
	"testing"
	"time"

	"trunkline/internal/recording"
)

func TestWhatAHostStoppedBeyondACutIsNotRecorded(t *testing.T) {
	t.Parallel()
	const voice, camera = recording.Voice, recording.Camera
	for name, test := range map[string]struct {
		ruling, undoing string
		until           map[recording.Track]int // the second after the ruling
	}{
		"a muted voice":          {"PUT /attendees/ada/muted/microphone", "", map[recording.Track]int{voice: 30}},
		"a mute that is lifted":  {"PUT /attendees/ada/muted/microphone", "DELETE /attendees/ada/muted/microphone", map[recording.Track]int{voice: 10}},
		"a muted camera":         {"PUT /attendees/ada/muted/camera", "", map[recording.Track]int{camera: 30}},
		"a removal":              {"DELETE /attendees/ada", "", map[recording.Track]int{voice: 30, camera: 30}},
		"a speaker is sent back": {"PUT /attendees/ada/role/audience", "", map[recording.Track]int{voice: 30, camera: 30}},
		"another is muted":       {"PUT /attendees/hana/muted/microphone", "", nil},
	} {
		t.Run(name, func(t *testing.T) {
			inTapingRuledFromTheWest(t, func(t *testing.T, w *taping) {
				w.start()
				began := w.contents("east-1").Started
				time.Sleep(5 * time.Second)
				w.cut(west...)
				time.Sleep(5 * time.Second)
				ruled := time.Since(began)
				w.api("west-1", test.ruling, "", http.StatusAccepted)
				w.notDecided("east-1", "DELETE /attendees/ada/muted/microphone")
				time.Sleep(time.Until(began.Add(ruled + 14*time.Second)))
				if test.undoing != "" {
					w.api("west-1", test.undoing, "", http.StatusAccepted)
				}
				time.Sleep(3 * time.Second)
				w.cut()
				time.Sleep(10 * time.Second)
				w.stop()
				var has [recording.Chapter + 1][64]bool
				for _, s := range w.samples("west-1") {
					has[s.Track][max(0, int((s.At-ruled)/time.Second))] = true
				}
				for _, track := range []recording.Track{voice, camera} {
					until := test.until[track]
					for second, got := range has[track] {
						if due := second == 0 || second < 17 && (until == 0 || second >= until+4); due && !got || got && second >= 2 && second < until {
							t.Errorf("%d s after the ruling, track %d is there: %v", second, track, got)
						}
					}
				}
			})
		})
	}
}
