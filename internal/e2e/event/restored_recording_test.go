package event

import (
	"encoding/hex"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"trunkline/client"
	"trunkline/internal/config"
	"trunkline/internal/lab/known"
	"trunkline/internal/recording"
	"trunkline/internal/relay/relaytest"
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

func hasWhatFollowedABackup(t *testing.T, s *store) {
	w := tape(t, s.kept)
	if missing := w.restoreFromItsMiddle(); missing.Within(recording.Before(28*time.Second)) != nil {
		t.Errorf("it lacks %v", missing)
	}
	w.whole("west-1")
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

func TestWhatTheBucketHasOfALiveRecordingOutlivesEveryDisk(t *testing.T) {
	t.Parallel()
	address := startSeaweedFS(t) // skips without it
	known.Bug(t, "bug-a-live-recording-goes-with-every-disk", "is not listed", func(t *testing.T) {
		relaytest.Virtual(t, func(t *testing.T) {
			w := tape(t, newStore(t, address, "orphan").kept)
			w.start()
			time.Sleep(20 * time.Second)
			w.wipe(slices.Collect(maps.Keys(w.Relays))...)
			time.Sleep(10 * time.Second)
			if len(w.list("east-1").Recordings) == 0 {
				t.Error("it is not listed")
			}
		})
	})
}

func TestARestoreFromBeforeTwoRotationsFindsTheLaterRecordings(t *testing.T) {
	t.Parallel()
	address := startSeaweedFS(t) // skips without it
	known.Bug(t, "bug-a-restored-key-hides-recordings", "is not listed", func(t *testing.T) {
		relaytest.Virtual(t, func(t *testing.T) {
			w := tape(t, newStore(t, address, "rotated").kept)
			first, restore := w.Config.Key, w.backUp()
			for range 2 {
				w.rotateKey()
			}
			w.finish(3 * time.Second)
			w.Amend(func(f *config.File) { f.Key, f.KeyFile = hex.EncodeToString(first[:]), "" })
			restore()
			time.Sleep(10 * time.Second)
			if len(w.list("east-1").Recordings) == 0 {
				t.Error("it is not listed")
			}
		})
	})
}
