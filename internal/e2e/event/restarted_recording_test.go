package event

import (
	"net/http"
	"testing"
	"time"

	"trunkline/internal/auth/token"
)

func TestAStartBeyondACutOutlivesAnEarlierDeletion(t *testing.T) {
	for name, stopsInTheCut := range map[string]bool{"it goes on": false, "it stops before the heal": true} {
		t.Run(name, func(t *testing.T) {
			inTaping(t, func(t *testing.T, w *taping) {
				w.start()
				time.Sleep(10 * time.Second)
				w.cut(west...)
				deleted, cut := w.id, time.Now()
				w.api("west-1", "DELETE /recording", "", http.StatusAccepted)
				w.api("west-1", "DELETE /recordings/"+w.id, "", http.StatusAccepted)
				w.api("east-1", "PUT /recording", "", http.StatusAccepted)
				w.ada.wantKey.Store(true)
				time.Sleep(time.Second)
				w.locked(func() { w.played = [len(w.played)][]uint32{} })
				time.Sleep(6 * time.Second)
				if stopsInTheCut {
					w.stop()
				}
				w.locked(func() { w.counts = false }) // one recorder closes before the next opens
				w.cut()
				time.Sleep(10 * time.Second)
				if copies := w.onDisk(); len(copies) > 0 {
					t.Errorf("the deleted recording is on %v", copies)
				}
				if !stopsInTheCut {
					w.told(2)
					w.locked(func() { w.counts = true })
					time.Sleep(2 * time.Second)
					w.stop()
				}
				list := w.list("west-1").Recordings
				if len(list) != 1 || list[0].ID == deleted || list[0].Seconds > time.Since(cut).Seconds()+2 {
					t.Fatalf("it lists %+v", list)
				}
				w.id = list[0].ID
				w.isReady()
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
		w.api("east-1", "DELETE ", "", http.StatusAccepted)
		time.Sleep(10 * time.Second)
		w.api("west-1", "PUT /recording", "", http.StatusAccepted)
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

func TestStartsOnBothSidesOfACutAreBothKept(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		w.cut(west...)
		time.Sleep(5 * time.Second)
		w.start()
		w.api("west-1", "PUT /recording", "", http.StatusAccepted)
		time.Sleep(6 * time.Second)
		w.locked(func() { w.counts = false })
		w.cut()
		time.Sleep(10 * time.Second)
		w.isReady()
		if list := w.list("east-1").Recordings; len(list) != 2 || list[1].State != "live" {
			t.Errorf("it lists %+v", list)
		}
	})
}
