package event

import (
	"net/http"
	"testing"
	"time"

	"trunkline/internal/auth/token"
)

func TestAStartBeyondACutOutlivesAnEarlierDeletion(t *testing.T) {
	t.Parallel()
	for name, stopsInTheCut := range map[string]bool{"it goes on": false, "it stops before the heal": true} {
		t.Run(name, func(t *testing.T) {
			inTaping(t, func(t *testing.T, w *taping) {
				w.start()
				time.Sleep(10 * time.Second)
				w.cut(west...)
				time.Sleep(5 * time.Second)
				deleted := w.id
				w.notDecided("west-1", "DELETE /recording")
				w.notDecided("west-1", "DELETE /recordings/"+w.id)
				w.api("east-1", "PUT /recording", "", http.StatusAccepted)
				if list := w.list("east-1").Recordings; len(list) != 1 || list[0].ID != deleted {
					t.Fatalf("after a refused deletion it lists %+v", list)
				}
				w.api("east-1", "DELETE /recordings/"+w.id, "", http.StatusAccepted)
				w.notDecided("west-1", "PUT /recording")
				again := time.Now()
				w.start()
				w.locked(func() { w.played = [len(w.played)][]uint32{} })
				time.Sleep(6 * time.Second)
				if stopsInTheCut {
					w.stop()
				}
				w.cut()
				time.Sleep(10 * time.Second)
				if !stopsInTheCut {
					w.stop()
				}
				list := w.list("west-1").Recordings
				if len(list) != 1 || list[0].ID == deleted || list[0].Seconds > time.Since(again).Seconds()+2 {
					t.Fatalf("it lists %+v", list)
				}
				w.isReady()
				w.id = deleted
				if copies := w.onDisk(); len(copies) > 0 {
					t.Errorf("the deleted recording is on %v", copies)
				}
			})
		})
	}
}

func TestADeletionStopsARecordingWhoseStartWasRepeated(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		w.start()
		time.Sleep(5 * time.Second)
		w.api("east-1", "PUT /recording", "", http.StatusNoContent)
		w.api("east-1", "DELETE /recordings/20270201-160000-1a2b3c4d", "", http.StatusNotFound)
		w.api("west-1", "DELETE /recordings/"+w.id, "", http.StatusNoContent)
		time.Sleep(5 * time.Second)
		if list := w.list("west-1").Recordings; len(list) > 0 {
			t.Errorf("it lists %+v", list)
		}
	})
}

func TestARecordingThatIsStartedBeyondACutFromAnEndingIsTheNextMeetings(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		voided := w.Token("eve", token.Audience)
		w.cut(west...)
		time.Sleep(5 * time.Second)
		w.api("east-1", "DELETE ", "", http.StatusAccepted)
		time.Sleep(10 * time.Second)
		w.notDecided("west-1", "PUT /recording")
		w.api("east-1", "PUT /recording", "", http.StatusAccepted)
		w.cut()
		time.Sleep(5 * time.Second)
		w.host, w.ada = w.join("east-1", "hana", token.Host), w.join("east-2", "ada", token.Speaker)
		w.told(2)
		w.api("west-1", "POST /activity", `{"type": "post", "item": {"kind": "caption", "language": "fr", "text": "Bonjour"}}`, http.StatusOK)
		time.Sleep(3 * time.Second)
		w.stop()
		if code, _ := w.ask("east-1", voided, "/"+w.id); code != http.StatusGone || len(w.contents("east-1").Captions) != 1 {
			t.Errorf("a token of the last meeting gets %d, and the captions are %v", code, w.contents("east-1").Captions)
		}
	})
}

func TestStartsOnBothSidesOfACutMakeOneRecording(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		w.cut(west...)
		time.Sleep(5 * time.Second)
		w.notDecided("west-1", "PUT /recording")
		w.start()
		w.notDecided("west-1", "PUT /recording")
		time.Sleep(6 * time.Second)
		w.cut()
		time.Sleep(10 * time.Second)
		if list := w.list("west-1").Recordings; len(list) != 1 || list[0].State != "live" {
			t.Errorf("it lists %+v", list)
		}
		w.stop()
		w.isReady()
	})
}
