package event

import (
	"fmt"
	"maps"
	"net/http"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/recording"
	"trunkline/internal/relay/relaytest"
)

const firstWindows = `{"cuts":[{"from_s":0,"to_s":4}]}`

func (w *taping) loseTheLedger() {
	w.wipe(slices.Collect(maps.Keys(w.Relays))...)
	time.Sleep(15 * time.Second) // which is before the first sweep
}

// keepsCuts makes one kind of request the first after the loss.
func keepsCuts(first string) func(*testing.T, *store) {
	return func(t *testing.T, s *store) {
		w := tape(t, s.kept)
		w.finish(8 * time.Second)
		at, piece := "/recordings/"+w.id, w.contents("east-1").Pieces[0].Name
		w.api("east-1", "PUT "+at+"/cuts", firstWindows, http.StatusNoContent)
		w.loseTheLedger()
		switch first {
		case "viewer":
			if code, text := w.ask("west-2", w.Token("eve", token.Host), "/"+w.id); code != http.StatusOK || decoded[played](text).Windows[0] != 2 {
				t.Errorf("a viewer gets %d: %s", code, text)
			}
		case "piece":
			w.api("west-2", "GET "+at+"/pieces/"+piece, "", http.StatusConflict)
		case "list":
			if list := w.list("west-2").Recordings; len(list) != 1 || len(list[0].Cuts) != 1 {
				t.Errorf("it lists %+v", list)
			}
		}
		if cuts := w.api("east-3", "GET "+at+"/cuts", "", http.StatusOK); cuts != firstWindows {
			t.Error("the cuts are", cuts)
		}

		t.Log("an undo lasts too")
		w.api("east-1", "PUT "+at+"/cuts", `{"cuts": []}`, http.StatusNoContent)
		w.loseTheLedger()
		if got := w.contents("west-1"); got.Pieces[0].Name != piece {
			t.Errorf("it has %+v", got.Listing)
		}
	}
}

func keepsEditsThatFollowedABackup(t *testing.T, s *store) {
	w := tape(t, s.kept)
	segment, at, viewer := w.record(), "/recordings/"+w.id, w.Token("eve", token.Audience)
	w.api("east-1", "PUT "+at+"/published", "", http.StatusNoContent)
	w.api("east-1", "PUT "+at+"/cuts", `{"cuts": [{"from_s": 4}]}`, http.StatusNoContent)
	time.Sleep(time.Second)
	restore := w.backUp()
	w.opens("at first", segment, true, viewer)
	w.publishAs(w.Token("hana", token.Host), http.MethodDelete, http.StatusOK)
	s.showPage(http.StatusServiceUnavailable)
	if reply := w.api("east-1", "PUT "+at+"/cuts", firstWindows, http.StatusAccepted); !strings.Contains(reply, recording.TheBucket) {
		t.Error("with the bucket down, a cut gets", reply)
	}
	time.Sleep(10 * time.Second)
	s.answer(s.proxy.ServeHTTP)
	time.Sleep(40 * time.Second)
	restore()
	time.Sleep(15 * time.Second)
	w.opens("after the restore", segment, false, viewer)
	if cuts := w.api("east-3", "GET "+at+"/cuts", "", http.StatusOK); cuts != firstWindows {
		t.Error("the cuts are", cuts)
	}
}

func playsNothingWithDamagedEdits(t *testing.T, s *store) {
	w := tape(t, s.kept)
	w.finish(8 * time.Second)
	at, key := "/recordings/"+w.id, path.Join(s.prefix, relaytest.Meeting, w.id, "edits.json")
	w.api("east-1", "PUT "+at+"/cuts", firstWindows, http.StatusNoContent)
	s.put(key, "{")
	w.list("east-1") // which mends it
	time.Sleep(5 * time.Second)
	w.loseTheLedger()
	if got := fmt.Sprint(w.contents("east-1").Cuts); got != "[0s to 4s]" {
		t.Error("the cuts are", got)
	}
	time.Sleep(5 * time.Second)
	s.put(key, "{")
	w.loseTheLedger()
	w.api("east-1", "GET "+at, "", http.StatusServiceUnavailable)
	if list := w.list("east-1").Recordings; len(list) != 1 || list[0].State != recording.Unreached {
		t.Errorf("it lists %+v", list)
	}
	s.lose([]string{key})
	w.isReady()
}
