package event

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/lab/known"
	"trunkline/internal/recording"
	"trunkline/internal/relay/relaytest"
)

// losePower is crashAll, but the recorders save nothing more. It returns the sounds that had been played.
func (w *taping) losePower() (heard []uint32) {
	synctest.Wait()
	w.locked(func() { w.counts, heard = false, w.played[recording.Voice] })
	disks := map[string]string{}
	for _, relay := range w.onDisk() {
		disks[relay] = w.t.TempDir()
		w.ok(os.CopyFS(disks[relay], os.DirFS(w.folder(relay))))
	}
	w.crashAll()
	for relay, disk := range disks {
		w.ok(os.RemoveAll(w.folder(relay)))
		w.ok(os.CopyFS(w.folder(relay), os.DirFS(disk)))
	}
	return heard
}

func TestAPowerCutOfAllRecordersTakesOnlyAMomentAndIsNamed(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		w.start()
		time.Sleep(time.Until(w.contents("east-1").Started.Add(9500 * time.Millisecond)))
		heard := w.losePower()
		time.Sleep(10 * time.Second)
		w.StartAll()
		time.Sleep(15 * time.Second)
		w.stop()
		for _, s := range w.samples("west-1") {
			if s.Track == recording.Voice {
				heard = slices.DeleteFunc(heard, func(number uint32) bool { return number == numberOf(s.Data) })
			}
		}
		if lost := time.Duration(len(heard)) * 40 * time.Millisecond; lost > 200*time.Millisecond {
			t.Errorf("%v that was heard is on no disk", lost)
		}
		time.Sleep(time.Minute)
		told := []recording.Listing{w.contents("west-1").Listing, w.list("east-1").Recordings[0]}
		w.locked(func() { told = append(told, *w.ready[0].Recording) })
		for _, got := range told {
			if got.State != recording.Ready || len(got.Interrupted) != 1 || got.Interrupted[0].From != 8 || got.Interrupted[0].To < 18 || got.Interrupted[0].To > 26 {
				t.Errorf("it is listed as %+v", got)
			}
		}
	})
}

func TestAPowerCutOfAllRecordersLosesNothingThatWasPlayed(t *testing.T) {
	known.Bug(t, "bug-a-power-cut-loses-a-recordings-last-seconds", "on no disk", func(t *testing.T) {
		inTaping(t, func(t *testing.T, w *taping) {
			w.start()
			time.Sleep(5 * time.Second)
			for range 20 {
				time.Sleep(10 * time.Millisecond)
				synctest.Wait()
				var sound []byte
				w.locked(func() { sound = binary.BigEndian.AppendUint32(make([]byte, 30), slices.Max(w.played[recording.Voice])) })
				var files []string
				for _, relay := range w.onDisk() {
					files = append(files, must(filepath.Glob(filepath.Join(w.folder(relay), "*")))...)
				}
				if !slices.ContainsFunc(files, func(file string) bool { return bytes.Contains(must(os.ReadFile(file)), sound) }) {
					t.Fatal("a sound that was heard is on no disk")
				}
			}
		})
	})
}

func TestWhatNoDiskCouldSaveIsNotTakenForAPowerCut(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		w := &taping{world: &world{relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 2}), t}}
		w.join("east-1", "ada", token.Speaker)
		w.api("east-1", "PUT /recording", "", http.StatusNoContent)
		w.id = w.list("east-1").Recordings[0].ID
		time.Sleep(10 * time.Second)
		w.fill("east-1")
		w.fill("east-2")
		time.Sleep(20 * time.Second)
		w.losePower()
		for _, relay := range w.onDisk() {
			for _, obstacle := range must(filepath.Glob(filepath.Join(w.folder(relay), "*.new"))) {
				w.ok(os.RemoveAll(obstacle))
			}
		}
		w.StartAll()
		time.Sleep(20 * time.Second)
		w.api("east-1", "DELETE /recording", "", http.StatusNoContent)
		time.Sleep(5 * time.Second)
		if got := w.list("east-2").Recordings[0]; got.State != recording.Incomplete || !recording.WindowsOf(got.Missing).Has(10) {
			t.Errorf("it lists %+v", got)
		}
	})
}

func TestAnIntervalBeforeAPowerCutIsNoGap(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		w.start()
		time.Sleep(6 * time.Second)
		w.ok(w.host.GoBackstage(t.Context()))
		time.Sleep(20 * time.Second)
		w.ok(w.host.GoLive(t.Context()))
		time.Sleep(15 * time.Second)
		w.losePower()
		w.StartAll()
		time.Sleep(15 * time.Second)
		w.stop()
		got := w.contents("west-1").Listing
		if got.Missing != nil || recording.WindowsOf(got.Interrupted).Within(recording.Before(36*time.Second)) != nil {
			t.Errorf("it is listed as %+v", got)
		}
		if len(got.Interrupted) != 1 || got.Interrupted[0].At < 18 || got.Interrupted[0].At > 26 {
			t.Errorf("after 21 s of play, it is interrupted at %s", must(json.Marshal(got.Interrupted)))
		}
	})
}

func TestARestartWithinOnePieceIsNamed(t *testing.T) {
	t.Parallel()
	for name, stop := range map[string]func(*taping){"in order": (*taping).crashAll, "by a power cut": func(w *taping) { w.losePower() }} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			relaytest.Virtual(t, func(t *testing.T) {
				w := &taping{world: &world{relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1}), t}}
				w.join("east-1", "ada", token.Speaker)
				w.api("east-1", "PUT /recording", "", http.StatusNoContent)
				live := w.list("east-1").Recordings[0]
				w.id = live.ID
				time.Sleep(time.Until(live.Started.Add(10600 * time.Millisecond)))
				stop(w)
				time.Sleep(600 * time.Millisecond)
				w.StartAll()
				time.Sleep(15 * time.Second)
				w.api("east-1", "DELETE /recording", "", http.StatusNoContent)
				time.Sleep(5 * time.Second)
				if got := w.list("east-1").Recordings[0]; got.State != recording.Ready || !slices.Equal(got.Interrupted, []recording.Gap{{From: 10, To: 12}}) {
					t.Errorf("it lists %+v", got)
				}
			})
		})
	}
}

func TestRecordersThatRestartInTurnInterruptNothing(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		w.start()
		for _, relay := range w.Config.Relays {
			time.Sleep(5300 * time.Millisecond)
			w.Restart(relay.Name)
		}
		time.Sleep(5 * time.Second)
		w.stop()
		if got := w.contents("west-1").Listing; got.Interrupted != nil || w.ready[0].Recording.Interrupted != nil {
			t.Errorf("it is listed as %+v, and the webhook got %+v", got, w.ready[0].Recording)
		}
	})
}

func TestRecordersThatRestartInTurnWithinOnePieceInterruptNothing(t *testing.T) {
	t.Parallel()
	for name, torn := range map[string]bool{"in order": false, "by a power cut": true} {
		t.Run(name, func(t *testing.T) {
			inPair(t, func(t *testing.T, w *taping) {
				restart := func(relay string) {
					if torn {
						w.tear(relay)
					}
					w.Restart(relay)
				}
				began := w.contents("east-1").Started
				time.Sleep(time.Until(began.Add(12200 * time.Millisecond)))
				restart("east-2")
				time.Sleep(time.Until(began.Add(13700 * time.Millisecond)))
				if got := w.contents("east-1").Holders; len(got) != 2 {
					t.Fatalf("before the second restart, only %v record", got)
				}
				restart("east-1")
				if state := w.stateAfterTheStop("east-1"); state != string(recording.Ready) {
					t.Fatalf("it is %s", state)
				}
				if got := w.contents("east-2").Interrupted; got != nil {
					t.Errorf("%+v is called interrupted", got)
				}
			})
		})
	}
}

// tear is losePower for one relay.
func (w *taping) tear(relay string) {
	synctest.Wait()
	disk := w.t.TempDir()
	w.ok(os.CopyFS(disk, os.DirFS(w.folder(relay))))
	w.Crash(relay)
	w.ok(os.RemoveAll(w.folder(relay)))
	w.ok(os.CopyFS(w.folder(relay), os.DirFS(disk)))
}

func TestOneRecordersRestartIsNeverCalledAnInterruption(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		w.start()
		time.Sleep(time.Until(w.contents("east-1").Started.Add(10600 * time.Millisecond)))
		w.Restart(w.contents("east-1").Holders[0])
		for i := range 30 {
			if time.Sleep(200 * time.Millisecond); i == 15 {
				w.api("west-1", "DELETE /recording", "", http.StatusNoContent)
			}
			if got := w.list("west-1").Recordings[0]; got.Interrupted != nil {
				t.Fatalf("it lists %+v", got)
			}
		}
		w.awaitReady()
		if got := w.ready[0].Recording; got.Interrupted != nil {
			t.Errorf("the webhook got %+v", got)
		}
	})
}

func TestADiskThatIsReplacedOnceAPowerCutIsOverLeavesNoGap(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		w.start()
		time.Sleep(9 * time.Second)
		holder := w.contents("east-1").Holders[0]
		w.losePower()
		time.Sleep(3 * time.Second)
		w.StartAll()
		relaytest.Await(t, "nothing to be at risk", func() bool {
			return !slices.ContainsFunc(w.Config.Relays, func(relay config.Relay) bool {
				state := w.Relays[relay.Name].Recordings().Custody()
				return state.Behind || state.Thin != ""
			})
		})
		w.wipe(holder)
		time.Sleep(20 * time.Second)
		w.stop()
		if got := w.contents("west-1").Listing; got.State != recording.Ready {
			t.Errorf("it is listed as %+v", got)
		}
	})
}
