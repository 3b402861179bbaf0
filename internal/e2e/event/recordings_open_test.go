package event

import (
	"net/http"
	"testing"
	"time"

	"trunkline/internal/recording"
)

// startBeyondAMute has the west mute ada. The east, where she is still heard, cannot start a recording. The west does.
func (w *taping) startBeyondAMute() (muted []uint32) {
	w.cut(west...)
	time.Sleep(5 * time.Second)
	w.api("west-1", "PUT /attendees/ada/muted/microphone", "", http.StatusAccepted)
	time.Sleep(5 * time.Second)
	w.startFromTheWest()
	return w.listen(12 * time.Second)
}

func (w *taping) startFromTheWest() {
	w.notDecided("east-1", "PUT /recording")
	if told, is := w.host.Recording(); is || len(w.list("east-1").Recordings) > 0 {
		w.t.Fatalf("after a refused start, the host is told %+v", told)
	}
	w.api("west-1", "PUT /recording", "", http.StatusAccepted)
	w.id = w.list("west-1").Recordings[0].ID
	w.locked(func() { w.counts = true })
}

func TestARecordingThatStartsInACutLacksWhatWasMutedBeyondIt(t *testing.T) {
	inTapingRuledFromTheWest(t, func(t *testing.T, w *taping) {
		muted := w.startBeyondAMute()
		w.cut()
		time.Sleep(5 * time.Second)
		w.locked(func() { w.played[recording.Camera] = nil }) // the east had not been told
		w.stopAfterAnUnmute()
		if count := w.countOnDisks(muted); count > 0 || len(muted) == 0 {
			t.Errorf("the disks still have %d of the %d sounds", count, len(muted))
		}
	})
}

func TestARecordingThatStartsInACutKeepsWhatWasSaidBeforeAMuteBeyondIt(t *testing.T) {
	inTapingRuledFromTheWest(t, func(t *testing.T, w *taping) {
		w.cut(west...)
		time.Sleep(5 * time.Second)
		w.api("west-1", "PUT /attendees/ada/muted/microphone", "", http.StatusAccepted)
		w.api("west-1", "DELETE /attendees/ada/muted/microphone", "", http.StatusAccepted)
		w.startFromTheWest()
		w.cut()
		time.Sleep(10 * time.Second)
		w.locked(func() { w.played[recording.Camera] = nil }) // the east had not been told
		w.cut(west...)
		said := w.listen(12 * time.Second)
		time.Sleep(time.Second)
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
	inTapingRuledFromTheWest(t, func(t *testing.T, w *taping) {
		muted := w.startBeyondAMute()
		w.notDecided("east-1", "DELETE /recording")
		w.api("west-1", "DELETE /recording", "", http.StatusAccepted)
		w.cut()
		time.Sleep(time.Minute)
		if count, list := w.countOnDisks(muted), w.list("east-1").Recordings; count > 0 || len(muted) == 0 || len(list) != 1 {
			t.Errorf("the disks have %d of the %d sounds, and it lists %+v", count, len(muted), list)
		}
	})
}

func TestAMutedVoiceLeavesARecordingThatLacksAPieceOfTheMute(t *testing.T) {
	inTapingRuledFromTheWest(t, func(t *testing.T, w *taping) {
		muted := w.muteBeyondACut()
		w.healAndLose(5)
		w.api("west-1", "DELETE /attendees/ada/muted/microphone", "", http.StatusNoContent)
		w.api("east-1", "DELETE /recording", "", http.StatusNoContent)
		time.Sleep(30 * time.Second)
		if count := w.countOnDisks(muted); count > 0 {
			t.Errorf("the disks still have %d of the sounds", count)
		}
	})
}
