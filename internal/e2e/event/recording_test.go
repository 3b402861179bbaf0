package event

import (
	"errors"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/recording"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

func TestAHostRecordsAndEverybodyIsTold(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		if refused, _ := errors.AsType[*client.RefusedError](w.ada.StartRecording(t.Context())); refused == nil || refused.Reason != protocol.Forbidden {
			t.Fatalf("a speaker who starts a recording gets %v", refused)
		}
		caption := func(text string) {
			w.api("west-1", "POST /activity", `{"type": "post", "item": {"kind": "caption", "language": "fr", "text": "`+text+`"}}`, http.StatusOK)
		}
		caption("Avant")
		w.start()
		time.Sleep(5 * time.Second)
		caption("Bonjour à tous")
		said := time.Now()
		w.api("west-2", "PUT /recording", "", http.StatusNoContent)
		late := w.join("west-3", "late", token.Audience)
		time.Sleep(5 * time.Second)
		for _, p := range []*person{w.ada, late} {
			if told, _ := p.Recording(); told != (protocol.Recording{ID: w.id}) {
				t.Errorf("a participant is told %+v", told)
			}
		}
		if live := w.contents("west-3"); live.State != "live" || live.Seconds < 4 || !strings.Contains(w.api("east-1", "GET ", "", http.StatusOK), `"clients":4`) {
			t.Errorf("after 10 s the API has %+v, or counts a recorder as a client", live)
		}
		if took := w.stop(); took > 3*time.Second {
			t.Errorf("it was ready after %v", took)
		}
		time.Sleep(20 * time.Second)
		w.whole("west-3")
		got := w.contents("east-2")
		if len(got.Captions) != 1 || got.Captions[0].Text != "Bonjour à tous" || math.Abs(got.Captions[0].At-said.Sub(got.Started).Seconds()) > 0.5 || len(got.Chapters) != 1 || got.Chapters[0].Text != "ada" {
			t.Errorf("it has the captions %+v and the chapters %+v", got.Captions, got.Chapters)
		}
		if _, still := late.Recording(); still || got.State != "ready" || len(w.ready) != 1 || w.ready[0].Recording.Seconds != got.Seconds {
			t.Errorf("afterwards: told %v, the API has %+v, and the webhook %+v", still, got.Listing, w.ready)
		}
		if copies := w.onDisk(); len(copies) != 2 || copies[0][0] == copies[1][0] {
			t.Errorf("its copies are on %v", copies)
		}
	})
}

func TestAnEventIsRecordedWithoutItsBackstageOrWhatIsMuted(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		w.api("east-1", "PUT /event", `{"record": true, "open": true}`, http.StatusBadRequest)
		w.api("east-1", "PUT /event", `{"record": true}`, http.StatusNoContent)
		time.Sleep(5 * time.Second)
		w.locked(func() { w.counts = true })
		for range 2 {
			w.ok(w.host.GoLive(t.Context()))
			w.told(2)
			time.Sleep(4 * time.Second)
			w.ok(w.host.GoBackstage(t.Context()))
			time.Sleep(30 * time.Second)
		}
		w.ok(w.host.Mute(t.Context(), "ada", protocol.Microphone))
		w.ok(w.host.GoLive(t.Context()))
		time.Sleep(4 * time.Second)
		w.stop()
		samples, length := w.whole("west-1"), w.contents("west-1").Seconds
		muted := slices.DeleteFunc(samples, func(s recording.Sample) bool { return s.At.Seconds() < length-4 || s.Track.OnStage() || s.Data == nil })
		if length < 12 || length > 22 || len(muted) > 0 {
			t.Errorf("it lasts %v s, and has %d packets of a muted microphone", length, len(muted))
		}
	})
}

func TestARecordingHasNoGapWhateverBefallsARecorder(t *testing.T) {
	t.Parallel()
	faults := map[string]func(w *taping, relay string){
		"crash": func(w *taping, relay string) {
			w.Crash(relay)
			time.Sleep(7 * time.Second)
			w.Restart(relay)
		},
		"lost disk": func(w *taping, relay string) {
			w.Crash(relay)
			w.ok(os.RemoveAll(must(w.Config.Relay(relay)).DataDir))
			time.Sleep(7 * time.Second)
			w.Restart(relay)
		},
		"cut": func(w *taping, relay string) {
			w.cut(relay)
			time.Sleep(7 * time.Second)
			w.cut()
		},
		"full disk": (*taping).fill,
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			inTaping(t, func(t *testing.T, w *taping) {
				w.start()
				for i := range 3 {
					time.Sleep(time.Duration(i) * 10 * time.Second)
					holders := w.contents("west-1").Holders
					fault(w, holders[min(i, len(holders)-1)])
				}
				time.Sleep(5 * time.Second)
				if took := w.stop(); took > 10*time.Second {
					t.Errorf("it was ready after %v", took)
				}
				time.Sleep(15 * time.Second)
				w.whole("east-1")
				first := w.contents("east-1").Holders[0]
				w.Crash(first)
				time.Sleep(3 * time.Second)
				w.whole(map[bool]string{true: "west-2", false: "west-1"}[first == "west-1"])
			})
		})
	}
}

func TestAHostIsToldOfTooFewCopies(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		w.start()
		for _, relay := range w.Config.Relays[2:] {
			w.Crash(relay.Name)
		}
		time.Sleep(5 * time.Second)
		w.told(2)
		for copies, fault := range slices.Backward([]func(){func() { w.fill("east-1") }, func() { w.Crash("east-2") }}) {
			fault()
			began := time.Now()
			w.told(copies)
			if time.Since(began) > []time.Duration{4 * time.Second, time.Second}[copies] {
				t.Errorf("the host heard of %d copies after %v", copies, time.Since(began))
			}
		}
	})
}

func TestLostAndDamagedCopiesAreMadeAgain(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		w.start()
		time.Sleep(10 * time.Second)
		w.stop()
		w.ada.Close()
		time.Sleep(time.Minute)
		for _, holder := range w.onDisk() {
			w.Crash(holder)
			w.ok(os.RemoveAll(w.folder(holder)))
			time.Sleep(100 * time.Second)
		}
		copies := w.onDisk()
		if len(copies) != 2 {
			t.Fatalf("its copies are on %v", copies)
		}
		w.ok(os.Truncate(filepath.Join(w.folder(copies[0]), "000002.piece"), 100))
		w.Restart(copies[0])
		time.Sleep(time.Minute)
		w.Crash(copies[1])
		time.Sleep(3 * time.Second)
		w.whole(copies[0])
	})
}

func TestARecordingIsReadEverywhereRightAfterItsHolderAndAnotherRelayFallSilent(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		w.start()
		time.Sleep(5 * time.Second)
		w.stop()
		time.Sleep(20 * time.Second)
		var holders, others []string
		for name := range w.Relays {
			if holders = w.contents(name).Holders; !slices.Contains(holders, name) {
				others = append(others, name)
			}
		}
		time.Sleep(2 * time.Second)
		w.cut(holders[0], others[0])
		read := func(library recording.Library) error {
			index, err := library.Index(t.Context(), relaytest.Meeting, w.id)
			if err == nil {
				_, err = library.Piece(t.Context(), relaytest.Meeting, w.id, index.Pieces[0].Name)
			}
			return err
		}
		var all sync.WaitGroup
		for i, reader := range append(others[1:], holders[1]) {
			all.Go(func() {
				time.Sleep(time.Duration(i) * 220 * time.Millisecond) // before, while and after trunks change hands
				began := time.Now()
				if err := read(w.Relays[reader].Recordings()); err != nil || time.Since(began) > 1400*time.Millisecond {
					t.Errorf("with %s and %s cut off, %s took %v: %v", holders[0], others[0], reader, time.Since(began), err)
				}
			})
		}
		all.Wait()
	})
}

func TestARelayThatLeavesHandsItsCopyOn(t *testing.T) {
	inTaping(t, func(_ *testing.T, w *taping) {
		w.start()
		time.Sleep(10 * time.Second)
		leaving := w.onDisk()
		w.handOn(leaving...)
		w.stop()
		for _, name := range leaving {
			w.Crash(name)
			w.ok(os.RemoveAll(w.folder(name)))
		}
		time.Sleep(5 * time.Second)
		w.whole(w.onDisk()[0])
	})
}

func TestADeletedRecordingStaysDeleted(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		w.start()
		time.Sleep(5 * time.Second)
		w.stop()
		time.Sleep(20 * time.Second)
		copies, backup := w.onDisk(), t.TempDir()
		w.ok(os.CopyFS(backup, os.DirFS(must(w.Config.Relay(copies[0])).DataDir)))
		gone := func(relay string) {
			t.Helper()
			w.api(relay, "GET /recordings/"+w.id, "", http.StatusNotFound)
			if list := w.api(relay, "GET /recordings", "", http.StatusOK); strings.Contains(list, w.id) {
				t.Fatalf("%s lists %s", relay, list)
			}
		}
		w.cut(west...)
		w.api("east-1", "DELETE /recordings/"+w.id, "", http.StatusAccepted)
		gone(copies[0])
		time.Sleep(2 * time.Minute)
		w.cut()
		relaytest.Await(t, "the copies beyond the cut to go", func() bool { return len(w.onDisk()) == 0 })

		w.Crash(copies[0])
		w.ok(errors.Join(os.RemoveAll(must(w.Config.Relay(copies[0])).DataDir), os.CopyFS(must(w.Config.Relay(copies[0])).DataDir, os.DirFS(backup))))
		w.Restart(copies[0])
		gone(copies[1])
		gone(copies[0])
		relaytest.Await(t, "the old disk's copy to go", func() bool { return len(w.onDisk()) == 0 })
		w.api("east-1", "DELETE /recordings/nonsense", "", http.StatusNotFound)
	})
}

func TestARecordingEndsWithItsMeetingAndGoesAfterItsTime(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		ada := w.join("east-2", "ada", token.Speaker)
		listed := func(ready int) func() bool {
			return func() bool {
				return strings.Count(w.api("west-1", "GET /recordings", "", http.StatusOK), `"ready"`) == ready
			}
		}
		w.api("east-1", "PUT /recording", "", http.StatusNoContent)
		time.Sleep(5 * time.Second)
		ada.Close()
		time.Sleep(5 * time.Minute)
		relaytest.Await(t, "an empty meeting's recording to stop", listed(1))
		w.api("east-1", "PUT /recording", "", http.StatusNoContent)
		w.api("east-1", "DELETE ", "", http.StatusNoContent)
		relaytest.Await(t, "an ending to stop another", listed(2))

		for _, relay := range w.Relays {
			brief := must(config.Load(w.File()))
			brief.KeepRecordings = 4 * time.Minute
			w.ok(relay.Reload(brief))
		}
		relaytest.Await(t, "the first to expire", listed(1))
		time.Sleep(time.Minute)
		var left []string
		for _, relay := range w.Config.Relays {
			left = append(left, must(filepath.Glob(filepath.Join(relay.DataDir, "recordings", "*")))...)
		}
		if len(left) != 2 {
			t.Errorf("the disks have %v", left)
		}
	})
}
