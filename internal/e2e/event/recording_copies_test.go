package event

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"trunkline/internal/admin"
	"trunkline/internal/auth/token"
	"trunkline/internal/recording"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

// finish records for a while, and gives the two relays that keep it, the best first.
func (w *taping) finish(length time.Duration) (holders []string) {
	w.start()
	time.Sleep(length)
	w.stop()
	w.ada.Close()
	time.Sleep(20 * time.Second)
	return w.contents("east-1").Holders
}

func (w *taping) other(than ...string) string {
	for _, relay := range w.Config.Relays {
		if !slices.Contains(than, relay.Name) {
			return relay.Name
		}
	}
	return ""
}

func (w *taping) pieceOn(relay string, window int) string {
	return filepath.Join(w.folder(relay), fmt.Sprintf("%06d.piece", window))
}

func (w *taping) piecesOn(relay string) int {
	return len(must(filepath.Glob(filepath.Join(w.folder(relay), "*.piece"))))
}

func (w *taping) wipe(relays ...string) {
	w.cut(relays...) // so that they fail together
	for _, relay := range relays {
		w.Crash(relay)
		w.ok(os.RemoveAll(must(w.Config.Relay(relay)).DataDir))
	}
	w.cut()
	for _, relay := range relays {
		w.Restart(relay)
	}
}

func (w *taping) list(relay string) (list admin.Recordings) {
	w.t.Helper()
	w.ok(json.Unmarshal([]byte(w.api(relay, "GET /recordings", "", http.StatusOK)), &list))
	return list
}

// rot changes a byte. A negative place counts from the end.
func rot(place int) func(path string) error {
	return func(path string) error {
		data := must(os.ReadFile(path))
		data[(len(data)+place)%len(data)]++
		return os.WriteFile(path, data, 0o600)
	}
}

func TestAReaderGetsADamagedPieceFromTheOtherCopy(t *testing.T) {
	t.Parallel()
	unreadable := func(path string) error { return errors.Join(os.Remove(path), os.Mkdir(path, 0o700)) }
	for name, harm := range map[string]func(string) error{"data": rot(-1), "format": rot(4), "removed": os.Remove, "unreadable": unreadable} {
		t.Run(name, func(t *testing.T) {
			inTaping(t, func(t *testing.T, w *taping) {
				holders := w.finish(8 * time.Second)
				before := w.contents("east-1")
				w.ok(harm(w.pieceOn(holders[0], 2)))
				w.api("east-1", "GET /recordings/"+w.id+"/export", "", http.StatusOK)
				if after := w.contents("east-1"); after.Seconds != before.Seconds {
					t.Errorf("it has %v s of %v", after.Seconds, before.Seconds)
				}
				time.Sleep(3 * time.Second)
				w.Crash(holders[1])
				time.Sleep(3 * time.Second)
				w.whole(holders[0])
			})
		})
	}
}

func TestRotIsMendedThoughNobodyReads(t *testing.T) {
	inTaping(t, func(_ *testing.T, w *taping) {
		for _, holder := range w.finish(6 * time.Second) {
			w.ok(rot(-1)(w.pieceOn(holder, 1)))
			time.Sleep(70 * time.Second)
		}
		w.whole("west-1")
	})
}

func TestACopyOutlivesDamageToItsDescription(t *testing.T) {
	inTaping(t, func(_ *testing.T, w *taping) {
		holders := w.finish(6 * time.Second)
		for _, holder := range holders {
			w.Crash(holder)
			w.ok(os.Truncate(filepath.Join(w.folder(holder), "recording.json"), 20))
		}
		for _, holder := range holders {
			w.Restart(holder)
		}
		time.Sleep(5 * time.Second)
		w.whole("west-1")
	})
}

func TestAFlippedBitInOneDescriptionShortensNothing(t *testing.T) {
	inTaping(t, func(_ *testing.T, w *taping) {
		holder := w.finish(5 * time.Second)[0]
		w.Crash(holder)
		path := filepath.Join(w.folder(holder), "recording.json")
		const field = `"at_ns": `
		text := must(os.ReadFile(path))
		text[strings.Index(string(text), field)+len(field)] ^= 4
		w.ok(os.WriteFile(path, text, 0o600))
		w.Restart(holder)
		time.Sleep(40 * time.Second)
		w.isReady()
	})
}

func TestWhatBothCopiesHaveLostIsNamed(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		holders := w.finish(8 * time.Second)
		backup := must(os.ReadFile(w.pieceOn(holders[0], 2)))
		for _, holder := range holders {
			w.ok(rot(-1)(w.pieceOn(holder, 2)))
		}
		export := "GET /recordings/" + w.id + "/export"
		if refusal := w.api("east-1", export, "", http.StatusConflict); !strings.Contains(refusal, "lacks 4s to 6s") {
			t.Errorf("the export says %s", refusal)
		}
		w.api("east-1", export+"?partial=true", "", http.StatusOK)
		list := w.api("west-1", "GET /recordings", "", http.StatusOK)
		if !strings.Contains(list, `"incomplete"`) || !strings.Contains(list, `"missing":[{"from_s":4,"to_s":6}]`) {
			t.Errorf("it lists %s", list)
		}
		w.ok(os.WriteFile(w.pieceOn(holders[0], 2), backup, 0o600))
		time.Sleep(40 * time.Second)
		w.isReady()
	})
}

func (w *taping) isReady() {
	w.t.Helper()
	if got := w.contents("east-3"); got.State != "ready" {
		w.t.Errorf("the API has %+v", got.Listing)
	}
	w.whole("east-3")
}

func TestAHalfMadeCopyIsNeitherReadyNorCounted(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		holders := w.finish(12 * time.Second)
		whole, heir := w.contents("east-1").Seconds, w.other(holders...)
		for _, relay := range w.Config.Relays {
			if relay.Name != heir {
				w.Relays[relay.Name].Recordings().HandOn()
			}
		}
		for _, holder := range holders { // so the copy gets no further
			w.ok(rot(4)(w.pieceOn(holder, 5)))
		}
		for range 100 {
			if got := w.list(heir).Recordings[0]; got.State == "ready" && got.Seconds < whole {
				t.Fatalf("of %v s it lists %+v", whole, got)
			}
			time.Sleep(100 * time.Millisecond)
		}
		if w.piecesOn(heir) < 5 {
			t.Errorf("%s has taken %d pieces", heir, w.piecesOn(heir))
		}
	})
}

func TestARelayWithANewDiskIsReadyOnlyWhenItsCopyHasBeenMadeAgain(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		for _, holder := range w.finish(20 * time.Second) {
			w.wipe(holder)
			relaytest.Await(t, holder+" to be ready", func() bool {
				code, _, _ := relaytest.Call(must(http.NewRequestWithContext(t.Context(), http.MethodGet, w.HTTP(holder)+"/readyz", nil)))
				return code == http.StatusOK
			})
		}
		time.Sleep(5 * time.Second)
		w.isReady()
	})
}

func TestANewRecorderCopiesThePastAtOnce(t *testing.T) {
	inTaping(t, func(_ *testing.T, w *taping) {
		w.start()
		time.Sleep(15 * time.Second)
		w.locked(func() { w.counts = false })
		recorders := w.onDisk()
		w.wipe(recorders[2])
		time.Sleep(8 * time.Second)
		w.wipe(recorders[:2]...)
		time.Sleep(10 * time.Second)
		w.stop()
		w.whole("west-1")
	})
}

func TestARecordingThatHasLostItsPastSaysSo(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		w.start()
		time.Sleep(15 * time.Second)
		recorders := w.onDisk()
		w.cut(recorders...)
		for _, relay := range recorders {
			w.Crash(relay)
			w.ok(os.RemoveAll(w.folder(relay)))
		}
		w.cut()
		for _, relay := range recorders {
			w.Restart(relay)
		}
		time.Sleep(15 * time.Second)
		w.stop()
		told := string(must(json.Marshal(w.ready[0])))
		if got := w.contents("west-1"); got.State != "incomplete" || !strings.Contains(told, `"missing":[{"from_s":0,"to_s":1`) {
			t.Errorf("the API has %+v, and the webhook %s", got.Listing, told)
		}
	})
}

func TestARecordingIsReadyAfterAPowerCutOfTheCluster(t *testing.T) {
	inTaping(t, func(_ *testing.T, w *taping) {
		w.start()
		time.Sleep(8 * time.Second)
		w.locked(func() { w.counts = false })
		time.Sleep(2500 * time.Millisecond)
		for name := range w.Relays {
			w.Crash(name)
		}
		time.Sleep(10 * time.Second)
		w.StartAll()
		time.Sleep(15 * time.Second)
		w.stop()
		w.isReady()
	})
}

func TestNeighboursServeEachOthersPiecesAfterAHoldersRestart(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		first, viewer := w.finish(20 * time.Second)[0], w.Token("vera", token.Audience)
		w.Crash(first)
		time.Sleep(6 * time.Second)
		w.contents(w.other(first)) // which then stays with the other copy
		w.Restart(first)
		time.Sleep(6 * time.Second)
		for name := range w.Relays {
			var contents struct{ Tags []uint32 }
			_, body := w.ask(name, viewer, "/"+w.id)
			w.ok(json.Unmarshal([]byte(body), &contents))
			for place, tag := range contents.Tags {
				if code, _ := w.ask(name, viewer, fmt.Sprintf("/%s/%d?tag=%d", w.id, place, tag)); code != http.StatusOK {
					t.Errorf("%s answers %d for piece %d", name, code, place)
				}
			}
		}
	})
}

func TestARecordingWithNoCopyInReachIsListed(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		holders := w.finish(4 * time.Second)
		asked := w.other(holders...)
		for _, holder := range holders {
			w.Crash(holder)
		}
		time.Sleep(5 * time.Second)
		if list := w.list(asked); len(list.Recordings) != 1 || list.Recordings[0].State != "unreached" || !slices.Equal(list.Unreached, holders) {
			t.Errorf("with its holders down, it lists %+v", list)
		}
		w.api(asked, "GET /recordings/"+w.id, "", http.StatusServiceUnavailable)
		for _, holder := range holders {
			w.ok(os.RemoveAll(w.folder(holder)))
			w.Restart(holder)
		}
		time.Sleep(5 * time.Second)
		if got := w.contents(asked); got.State != "incomplete" {
			t.Errorf("with both copies lost, the API has %+v", got.Listing)
		}
	})
}

func TestASilentHoldersCopyIsMadeAgainAfterAMinuteWhateverWakesTheOther(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		holders := w.finish(4 * time.Second)
		w.Crash(holders[0])
		time.Sleep(50 * time.Second)
		w.api(holders[1], "PUT /attendees/ada/muted/microphone", "", http.StatusAccepted)
		time.Sleep(15 * time.Second)
		if copies := w.onDisk(); len(copies) != 3 {
			t.Errorf("its copies are on %v", copies)
		}
	})
}

func TestARelayThatLeavesKeepsItsCopyForABackup(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		leaver := w.finish(4 * time.Second)[0]
		relaytest.Await(t, "the hand-over", w.Relays[leaver].Recordings().HandOn)
		time.Sleep(5 * time.Second)
		if copies := w.onDisk(); len(copies) != 3 {
			t.Errorf("its copies are on %v", copies)
		}
	})
}

func TestAReaderPassesOverACopyThatCannotTakeAVoiceFromBeyondACut(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		eve := w.join("west-1", "eve", token.Speaker)
		w.start()
		w.cut(west...)
		w.ok(w.host.Mute(t.Context(), "ada", protocol.Camera))
		time.Sleep(10 * time.Second)
		w.stop()
		w.contents("east-1")
		for _, relay := range []string{"east-1", "east-2", "east-3"} {
			w.fill(relay)
		}
		for _, relay := range west {
			w.Relays[relay].Recordings().HandOn()
		}
		w.cut()
		time.Sleep(15 * time.Second)
		for range 20 {
			heard := slices.DeleteFunc(w.samples("east-1"), func(s recording.Sample) bool { return s.Source != eve.Source(protocol.Microphone) })
			if len(heard) < 250 {
				t.Fatalf("it has %d packets of the voice", len(heard))
			}
			time.Sleep(time.Second)
		}
	})
}

func TestARecordingThatWasWatchedLiveIsWholeWhenTheWebhookSaysSo(t *testing.T) {
	inTaping(t, func(_ *testing.T, w *taping) {
		w.start()
		time.Sleep(10 * time.Second)
		w.contents("east-3")
		w.stop()
		w.isReady()
	})
}
