package event

import (
	"encoding/hex"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/lab/known"
	"trunkline/internal/recording"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

// backUp copies every disk. restore stops all relays, and starts them from that.
func (w *taping) backUp() (restore func()) {
	backup := w.t.TempDir()
	synctest.Wait()
	for _, relay := range w.Config.Relays {
		w.ok(os.CopyFS(filepath.Join(backup, relay.Name), os.DirFS(relay.DataDir)))
	}
	return func() {
		w.crashAll()
		for _, relay := range w.Config.Relays {
			w.ok(os.RemoveAll(relay.DataDir))
			w.ok(os.Rename(filepath.Join(backup, relay.Name), relay.DataDir))
		}
		w.StartAll()
	}
}

// restoreFromItsMiddle goes back from the 40th second to the 10th.
func (w *taping) restoreFromItsMiddle() (missing recording.Windows) {
	w.start()
	time.Sleep(10 * time.Second)
	restore := w.backUp()
	time.Sleep(18 * time.Second)
	w.locked(func() { w.counts = false })
	time.Sleep(12 * time.Second)
	restore()
	time.Sleep(20 * time.Second)
	w.api("east-1", "DELETE /recording", "", http.StatusNoContent)
	time.Sleep(30 * time.Second)
	got := w.contents("east-1").Listing
	missing = recording.WindowsOf(got.Missing)
	if got.State != recording.Incomplete || got.Interrupted != nil || !missing.Has(19) {
		w.t.Errorf("it is listed as %+v", got)
	}
	return missing
}

func TestWhatFollowedABackupIsMissing(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		if missing := w.restoreFromItsMiddle(); !missing.Has(6) {
			t.Errorf("it lacks only %v", missing)
		}
	})
}

// rsync leaves a file that has not changed.
func TestWhatFollowedABackupIsMissingThoughTheRulingsAreLeftInPlace(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		w.start()
		time.Sleep(10 * time.Second)
		synctest.Wait()
		backup := t.TempDir()
		for _, relay := range w.Config.Relays {
			w.ok(os.CopyFS(filepath.Join(backup, relay.Name), os.DirFS(relay.DataDir)))
		}
		time.Sleep(20 * time.Second)
		w.crashAll()
		for _, relay := range w.Config.Relays {
			w.ok(os.RemoveAll(w.folder(relay.Name)))
			for _, name := range []string{"sessions.log", filepath.Join("recordings", w.id)} {
				if err := os.Rename(filepath.Join(backup, relay.Name, name), filepath.Join(relay.DataDir, name)); !os.IsNotExist(err) {
					w.ok(err)
				}
			}
		}
		w.StartAll()
		time.Sleep(20 * time.Second)
		w.api("east-1", "DELETE /recording", "", http.StatusNoContent)
		time.Sleep(30 * time.Second)
		if got := w.contents("east-1").Listing; !recording.WindowsOf(got.Missing).Has(10) {
			t.Errorf("it is listed as %+v", got)
		}
	})
}

func hasWhatFollowedABackup(t *testing.T, s *store) {
	w := tape(t, s.kept)
	if missing := w.restoreFromItsMiddle(); missing.Within(recording.Before(28*time.Second)) != nil {
		t.Errorf("it lacks %v", missing)
	}
	w.whole("west-1")
}

func losesAMuteByARestore(t *testing.T, s *store) {
	w := tape(t, s.kept)
	w.start()
	time.Sleep(6 * time.Second)
	restore := w.backUp()
	time.Sleep(4 * time.Second)
	w.api("east-1", "PUT /attendees/ada/muted/microphone", "", http.StatusNoContent)
	time.Sleep(20 * time.Second)
	w.ada.Close()
	restore()
	time.Sleep(10 * time.Second)
	w.ada = w.join("east-2", "ada", token.Speaker)
	time.Sleep(10 * time.Second)
	w.api("east-1", "DELETE /recording", "", http.StatusNoContent)
	time.Sleep(30 * time.Second)
	later := w.ada.Source(protocol.Microphone)
	if voice := slices.DeleteFunc(w.samples("east-1"), func(s recording.Sample) bool { return s.Track != recording.Voice || s.Source != later }); len(voice) < 225 {
		t.Errorf("of 10 s after the restore, it has %d sounds", len(voice))
	}
}

// moveADisk starts a recorder in the east from a copy of its disk.
func (w *taping) moveADisk() string {
	moved := slices.DeleteFunc(w.onDisk(), func(relay string) bool { return relay == "east-2" || slices.Contains(west, relay) })[0]
	w.Crash(moved)
	dir, copied := must(w.Config.Relay(moved)).DataDir, filepath.Join(w.t.TempDir(), "disk")
	w.ok(os.CopyFS(copied, os.DirFS(dir)))
	w.ok(os.RemoveAll(dir))
	w.ok(os.Rename(copied, dir))
	w.Restart(moved)
	return moved
}

func TestADiskThatWasMovedEarlierUndoesNoMuteInALaterCut(t *testing.T) {
	inTapingRuledFromTheWest(t, func(t *testing.T, w *taping) {
		w.start()
		time.Sleep(5 * time.Second)
		moved := w.moveADisk()
		time.Sleep(130 * time.Second) // or its second note is taken for the first
		w.cut(west...)
		time.Sleep(5 * time.Second)
		w.api("west-1", "PUT /attendees/ada/muted/microphone", "", http.StatusAccepted)
		time.Sleep(5 * time.Second)
		w.Restart(moved)
		time.Sleep(10 * time.Second)
		muted := w.listen(10 * time.Second)
		time.Sleep(2 * time.Second)
		w.api("west-2", "DELETE /attendees/ada/muted/microphone", "", http.StatusAccepted)
		w.stopAfterAnUnmute()
		if count := w.countOnDisks(muted); count > 0 || len(muted) == 0 {
			t.Errorf("the disks still have %d of the %d sounds", count, len(muted))
		}
	})
}

func TestOneRestoredDiskUndoesNoMuteBeyondACut(t *testing.T) {
	inTapingRuledFromTheWest(t, func(t *testing.T, w *taping) {
		w.muteBeyondACut()
		w.moveADisk()
		time.Sleep(10 * time.Second)
		muted := w.listen(10 * time.Second)
		w.stopAfterAnUnmute()
		if count := w.countOnDisks(muted); count > 0 || len(muted) == 0 {
			t.Errorf("the disks still have %d of the %d sounds", count, len(muted))
		}
	})
}

func staysAbandonedThroughARestore(t *testing.T, s *store) {
	w := tape(t, s.kept)
	w.start()
	time.Sleep(5 * time.Second)
	restore := w.backUp()
	time.Sleep(10 * time.Second)
	for _, c := range []*client.Client{w.ada.Client, w.host.Client, w.witness} {
		w.ok(c.Leave(t.Context()))
	}
	time.Sleep(330 * time.Second)
	w.awaitDrop()
	restore()
	time.Sleep(40 * time.Second)
	w.isReady()
}

func hasAnOrphan(t *testing.T, s *store) {
	w := tape(t, s.kept)
	w.start()
	time.Sleep(10 * time.Second)
	w.locked(func() { w.counts = false })
	time.Sleep(14 * time.Second)
	w.wipe(slices.Collect(maps.Keys(w.Relays))...)
	time.Sleep(10 * time.Second)
	if list := tape(t, s.kept).list("east-1"); len(list.Recordings)+len(list.Unreached) > 0 {
		t.Errorf("another cluster lists %+v", list)
	}
	w.cut("west-3")
	time.Sleep(5 * time.Second)
	if list := w.list("east-1").Recordings; len(list) != 1 || list[0].State != recording.Unreached {
		t.Fatalf("while a relay is away, it lists %+v", list)
	}
	w.cut()
	time.Sleep(5 * time.Second)
	relaytest.Await(t, "it to be finished", func() bool { return w.contents("east-2").State != recording.Finishing })
	if got := w.list("west-1").Recordings; len(got) != 1 || got[0].State != recording.Incomplete || got[0].Missing[0].From < 10 || got[0].Missing[0].To != 0 {
		t.Errorf("it lists %+v", got)
	}
	w.whole("west-1")
	w.api("east-1", "DELETE /recordings/"+w.id, "", http.StatusNoContent)
	if left := s.pieces(); len(left) > 0 {
		t.Errorf("the bucket has %v", left)
	}
}

// restoreAnEarlierKey records after two rotations, and goes back to a backup from before them. It gives the last key.
func restoreAnEarlierKey(t *testing.T, s *store) (w *taping, last string) {
	w = tape(t, s.kept)
	first, restore := w.Config.Key, w.backUp()
	for range 2 {
		w.rotateKey()
	}
	w.finish(3 * time.Second)
	last = hex.EncodeToString(w.Config.Key[:])
	w.Amend(func(f *config.File) { f.Key, f.KeyFile = hex.EncodeToString(first[:]), "" })
	restore()
	time.Sleep(10 * time.Second)
	return w, last
}

func namesWhatALaterKeyMade(t *testing.T, s *store) {
	w, last := restoreAnEarlierKey(t, s)
	if list := w.list("east-1").Recordings; len(list) != 1 || list[0].State != recording.Unreached {
		t.Errorf("it lists %+v", list)
	}
	if refusal := w.api("east-1", "GET /recordings/"+w.id, "", http.StatusServiceUnavailable); !strings.Contains(refusal, "add the later key") {
		t.Errorf("it says %s", refusal)
	}
	w.keepFor(time.Second)
	time.Sleep(time.Minute)
	keyFile := filepath.Join(t.TempDir(), "cluster.key")
	w.ok(os.WriteFile(keyFile, []byte(hex.EncodeToString(w.Config.Key[:])+"\n"+last+"\n"), 0o600))
	w.Amend(func(f *config.File) { f.Key, f.KeyFile = "", keyFile })
	w.keepFor(0)
	w.isReady()
}

func TestARestoreFromBeforeTwoRotationsPlaysTheLaterRecordings(t *testing.T) {
	t.Parallel()
	address := startSeaweedFS(t) // skips without it
	known.Bug(t, "bug-a-restored-key-hides-recordings", "is not ready", func(t *testing.T) {
		relaytest.Virtual(t, func(t *testing.T) {
			w, _ := restoreAnEarlierKey(t, newStore(t, address, "rotated"))
			if list := w.list("east-1").Recordings; len(list) == 0 || list[0].State != recording.Ready {
				t.Error("it is not ready")
			}
		})
	})
}

func TestADiskThatIsRestoredInACutUndoesNoMuteThatEndsBeforeTheHeal(t *testing.T) {
	inTapingRuledFromTheWest(t, func(t *testing.T, w *taping) {
		w.muteBeyondACut()
		w.moveADisk()
		time.Sleep(10 * time.Second)
		muted := w.listen(10 * time.Second)
		time.Sleep(2 * time.Second)
		w.api("west-2", "DELETE /attendees/ada/muted/microphone", "", http.StatusAccepted)
		w.stopAfterAnUnmute()
		if count := w.countOnDisks(muted); count > 0 {
			t.Errorf("the disks still have %d of the %d sounds", count, len(muted))
		}
	})
}

// isToldOfALoss wants one event, though nobody has asked for the recording.
func (w *taping) isToldOfALoss() {
	time.Sleep(90 * time.Second)
	w.list("west-2")
	time.Sleep(5 * time.Second)
	w.locked(func() {
		if len(w.ready) == 0 || w.ready[len(w.ready)-1].ID != w.ready[0].ID || w.ready[0].Recording.State != recording.Incomplete || w.ready[0].Recording.Missing == nil || time.Since(w.readyAt) < 10*time.Second {
			w.t.Errorf("the webhook has heard %+v, %v ago", w.ready, time.Since(w.readyAt))
		}
	})
}

func tellsOfAnOrphan(t *testing.T, s *store) {
	w := tape(t, s.kept)
	w.start()
	time.Sleep(12 * time.Second)
	w.wipe(slices.Collect(maps.Keys(w.Relays))...)
	w.isToldOfALoss()
}

func TestTheWebhookHearsOfARecordingWhoseCopiesAreLostAtItsStop(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		w.start()
		time.Sleep(12 * time.Second)
		w.refuses.Store(true)
		w.ok(w.host.StopRecording(t.Context()))
		holders := w.onDisk()
		for _, relay := range holders {
			w.Crash(relay)
			w.ok(os.RemoveAll(w.folder(relay)))
		}
		w.refuses.Store(false)
		for _, relay := range holders {
			w.Restart(relay)
		}
		w.isToldOfALoss()
	})
}
