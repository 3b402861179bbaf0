package event

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"trunkline/internal/recording"
)

// interpreted gives the times of a language's packets.
func interpreted(samples []recording.Sample, language string) (times []time.Duration) {
	for _, s := range samples {
		if s.Track == recording.Interpretation && s.Language == language {
			times = append(times, s.At)
		}
	}
	return times
}

func TestARecordingKeepsEachChannelUnderASceneAndThroughACrash(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		w.interpret("west-2", "kenji", "ja")
		w.interpret("west-3", "bia", "pt-BR")
		w.api("east-1", "PUT /scene", `{"layout": "speaker", "people": ["ada"]}`, http.StatusNoContent)
		w.start()
		time.Sleep(5 * time.Second)
		w.Crash("east-1")
		time.Sleep(10 * time.Second)
		w.Restart("east-1")
		time.Sleep(10 * time.Second)
		w.stop()
		samples := w.whole("east-3")
		for _, language := range []string{"ja", "pt-BR"} {
			times := interpreted(samples, language)
			if len(times) < 25*24 {
				t.Fatalf("%s has %d packets", language, len(times))
			}
			for i, at := range times[1:] {
				if gap := at - times[i]; gap <= 0 || gap > 200*time.Millisecond {
					t.Errorf("%s goes from %v to %v", language, times[i], at)
				}
			}
		}
		if contents := w.contents("east-3"); !slices.Equal(contents.Languages, []string{"ja", "pt-BR"}) || len(contents.Chapters) != 1 {
			t.Errorf("it has the languages %q, and the chapters %v", contents.Languages, contents.Chapters)
		}
		for language, want := range map[string]string{"de": "no interpreter for de: it has ja, pt-BR", "Japanese": "is no language"} {
			if reply := w.api("east-3", "GET /recordings/"+w.id+"/export?language="+language, "", http.StatusBadRequest); !strings.Contains(reply, want) {
				t.Errorf("an export in %s gets %s", language, reply)
			}
		}
	})
}

func TestAnInterpreterWhoIsMutedBeyondACutIsNotPlayed(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		w.interpret("west-2", "kenji", "ja")
		w.start()
		began := time.Now()
		time.Sleep(5 * time.Second)
		w.cut(west...)
		time.Sleep(5 * time.Second)
		w.api("east-1", "PUT /attendees/kenji/muted/microphone", "", http.StatusAccepted)
		muted := time.Since(began)
		time.Sleep(15 * time.Second)
		w.cut()
		time.Sleep(10 * time.Second)
		w.stop()
		times := interpreted(w.samples("east-1"), "ja")
		if late := times[len(times)-1] - muted; late.Abs() > 2*recording.PieceSpan {
			t.Errorf("the interpreter ends %v after the mute", late)
		}
	})
}
