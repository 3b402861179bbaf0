package event

import (
	"net/http"
	"testing"
	"time"

	"trunkline/internal/lab/known"
)

// startBeyondAMute has the west mute ada, and only the east record.
func (w *taping) startBeyondAMute() (muted []uint32) {
	w.cut(west...)
	time.Sleep(5 * time.Second)
	w.api("west-1", "PUT /attendees/ada/muted/microphone", "", http.StatusAccepted)
	time.Sleep(5 * time.Second)
	w.start()
	return w.listen(12 * time.Second)
}

func TestARecordingThatStartsInACutLacksWhatWasMutedBeyondIt(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		muted := w.startBeyondAMute()
		w.stopAfterAnUnmute()
		if count := w.countOnDisks(muted); count > 0 || len(muted) == 0 {
			t.Errorf("the disks still have %d of the %d sounds", count, len(muted))
		}
	})
}

func TestARecordingThatStartsInACutKeepsWhatWasSaidBeforeAMuteBeyondIt(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		w.cut(west...)
		time.Sleep(5 * time.Second)
		w.api("west-1", "PUT /attendees/ada/muted/microphone", "", http.StatusAccepted)
		w.api("west-1", "DELETE /attendees/ada/muted/microphone", "", http.StatusAccepted)
		w.start()
		said := w.listen(12 * time.Second)
		w.api("west-1", "PUT /attendees/ada/muted/microphone", "", http.StatusAccepted)
		time.Sleep(2 * time.Second)
		muted := w.listen(12 * time.Second)
		w.stopAfterAnUnmute()
		if kept, count := w.countOnDisks(said), w.countOnDisks(muted); kept < 2*len(said) || count > 0 {
			t.Errorf("two disks have %d of the %d sounds before the mute, and %d after it", kept, len(said), count)
		}
	})
}

func TestARecordingThatStartsAndStopsInACutLacksWhatWasMutedBeyondIt(t *testing.T) {
	known.Bug(t, "bug-a-start-in-a-cut-misses-a-mute", "still have", func(t *testing.T) {
		inTaping(t, func(t *testing.T, w *taping) {
			muted := w.startBeyondAMute()
			w.stop()
			w.cut()
			time.Sleep(time.Minute)
			if count := w.countOnDisks(muted); count > 0 {
				t.Errorf("the disks still have %d of the %d sounds", count, len(muted))
			}
		})
	})
}

func TestAMutedVoiceLeavesARecordingThatLacksAPieceOfTheMute(t *testing.T) {
	known.Bug(t, "bug-an-incomplete-recording-keeps-a-muted-voice", "still have", func(t *testing.T) {
		inTaping(t, func(t *testing.T, w *taping) {
			muted := w.muteBeyondACut()
			w.healAndLose(5)
			w.api("west-1", "DELETE /attendees/ada/muted/microphone", "", http.StatusNoContent)
			w.api("east-1", "DELETE /recording", "", http.StatusNoContent)
			time.Sleep(30 * time.Second)
			if count := w.countOnDisks(muted); count > 0 {
				t.Errorf("the disks still have %d of the sounds", count)
			}
		})
	})
}
