package event

import (
	"net/http"
	"os"
	"testing"
	"time"

	"trunkline/internal/lab/known"
	"trunkline/internal/recording"
	"trunkline/internal/signal/token"
)

func TestWhatOnlyLostDisksBeyondACutHadIsNamed(t *testing.T) {
	known.Bug(t, "bug-a-loss-beyond-a-cut-is-not-named", "is ready without", func(t *testing.T) {
		inTaping(t, func(t *testing.T, w *taping) {
			w.start()
			time.Sleep(5 * time.Second)
			w.cut(west...)
			time.Sleep(5 * time.Second)
			bea := w.join("west-1", "bea", token.Speaker)
			time.Sleep(6 * time.Second)
			bea.Close()
			w.wipe(west...)
			time.Sleep(10 * time.Second)
			w.stop()
			if w.contents("east-1").State == recording.Ready {
				t.Error("it is ready without the west's speaker")
			}
		})
	})
}

func TestAMutedVoiceLeavesAnIncompleteRecording(t *testing.T) {
	known.Bug(t, "bug-an-incomplete-recording-keeps-a-muted-voice", "still have", func(t *testing.T) {
		inTaping(t, func(t *testing.T, w *taping) {
			muted := w.muteBeyondACut()
			w.cut()
			time.Sleep(20 * time.Second)
			w.crashAll()
			for _, relay := range w.onDisk() {
				w.ok(os.RemoveAll(w.pieceOn(relay, 1)))
			}
			w.StartAll()
			time.Sleep(10 * time.Second)
			w.api("east-1", "DELETE /recording", "", http.StatusNoContent)
			time.Sleep(30 * time.Second)
			if count := w.countOnDisks(muted); count > 0 {
				t.Errorf("the disks still have %d of the sounds", count)
			}
		})
	})
}
