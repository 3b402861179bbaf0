package event

import (
	"net/http"
	"os"
	"slices"
	"testing"
	"time"

	"trunkline/internal/relay/relaytest"
)

const (
	withAda    = `{"layout": "speaker", "people": ["ada"]}`
	withoutAda = `{"layout": "speaker", "people": ["bo"]}`
)

// offAirBeyondACut returns the sounds that the east has heard before and well after a scene that it knows nothing of.
func (w *taping) offAirBeyondACut(relay string) (onAir, offAir []uint32) {
	onAir = w.listen(3 * time.Second)
	time.Sleep(2 * time.Second)
	w.api(relay, "PUT /scene", withoutAda, http.StatusAccepted)
	time.Sleep(4 * time.Second)
	return onAir, w.listen(12 * time.Second)
}

func (w *taping) keepsOnly(onAir, offAir []uint32) {
	w.t.Helper()
	if stored, played := w.countOnDisks(offAir), len(offAir)-w.notPlayed("east-1", offAir); stored+played > 0 || len(offAir) == 0 {
		w.t.Errorf("of %d sounds from off air, %d are played, and the disks have %d", len(offAir), played, stored)
	}
	if count := w.notPlayed("east-1", onAir); count > 0 || len(onAir) == 0 {
		w.t.Errorf("of %d sounds from on air, %d are not played", len(onAir), count)
	}
}

func TestWhatWasOffAirLeavesAnIncompleteRecording(t *testing.T) {
	inTapingRuledFromTheWest(t, func(_ *testing.T, w *taping) {
		w.start()
		w.cut(west...)
		time.Sleep(5 * time.Second)
		onAir, offAir := w.offAirBeyondACut("west-1")
		w.healAndLose(0)
		w.api("east-1", "DELETE /recording", "", http.StatusNoContent)
		time.Sleep(30 * time.Second)
		w.keepsOnly(onAir, offAir)
	})
}

func TestWhatWasOffAirLeavesThoughAScenesFirstNoteIsLost(t *testing.T) {
	t.Parallel()
	for name, window := range map[string]int{"the first scene": 5, "a later scene": 13} {
		t.Run(name, func(t *testing.T) {
			inTapingRuledFromTheWest(t, func(_ *testing.T, w *taping) {
				w.start()
				w.cut(west...)
				time.Sleep(5 * time.Second)
				onAir, offAir := w.offAirBeyondACut("west-1")
				w.api("west-1", "PUT /scene", `{"layout": "speaker", "people": ["cy"]}`, http.StatusAccepted)
				time.Sleep(4 * time.Second)
				offAir = append(offAir, w.listen(6*time.Second)...)
				w.healAndLose(window)
				w.api("east-1", "DELETE /recording", "", http.StatusNoContent)
				time.Sleep(30 * time.Second)
				w.keepsOnly(onAir, offAir)
			})
		})
	}
}

// Its notes are then like those of a recorder that began after a restore.
func TestWhatWasOffAirLeavesThoughARecorderNeverHeardOfTheScene(t *testing.T) {
	inTapingRuledFromTheWest(t, func(_ *testing.T, w *taping) {
		w.start()
		time.Sleep(3 * time.Second)
		w.cut(west...)
		time.Sleep(5 * time.Second)
		onAir, _ := w.offAirBeyondACut("west-1")
		holders := w.onDisk()
		recorder := holders[slices.IndexFunc(holders, func(name string) bool { return name == "east-1" || name == "east-3" })]
		w.Crash(recorder)
		w.Restart(recorder)
		time.Sleep(10 * time.Second)
		offAir := w.listen(10 * time.Second)
		time.Sleep(2 * time.Second)
		w.api("west-1", "PUT /scene", withAda, http.StatusAccepted)
		time.Sleep(2 * time.Second)
		onAir = append(onAir, w.listen(3*time.Second)...)
		w.cut()
		time.Sleep(10 * time.Second)
		w.stop()
		time.Sleep(time.Minute)
		w.keepsOnly(onAir, offAir)
	})
}

func TestASceneFromASideWithNoRecorderHoldsInTheRecording(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		w, idle := tapeFarFromMostVoters(t)
		onAir, offAir := w.offAirBeyondACut(idle[0])
		w.cut()
		time.Sleep(10 * time.Second)
		w.stop()
		time.Sleep(time.Minute)
		w.keepsOnly(onAir, offAir)
	})
}

// talkOnAfterAStop leaves a cut, beyond which the east records on.
func (w *taping) talkOnAfterAStop() (before, after []uint32) {
	w.start()
	w.cut(west...)
	time.Sleep(5 * time.Second)
	before = w.listen(3 * time.Second)
	time.Sleep(time.Second)
	w.api("west-1", "DELETE /recording", "", http.StatusAccepted)
	time.Sleep(3 * time.Second)
	return before, w.listen(20 * time.Second)
}

func TestWhatFollowedAStopLeavesTheDisksOfRecordersThatCrashed(t *testing.T) {
	inTapingRuledFromTheWest(t, func(_ *testing.T, w *taping) {
		before, after := w.talkOnAfterAStop()
		w.crashAll()
		w.cut()
		w.StartAll()
		time.Sleep(90 * time.Second)
		w.keepsOnly(before, after)
	})
}

func forgetsWhatFollowedAStop(t *testing.T, s *store) {
	w := tapeRuledFromTheWest(t, s.kept)
	_, after := w.talkOnAfterAStop()
	w.cut()
	time.Sleep(time.Minute)
	w.awaitDrop()
	s.lacks(after)
}

func forgetsWhatLostRecordersSentAfterAStop(t *testing.T, s *store) {
	w := tapeRuledFromTheWest(t, s.kept)
	_, after := w.talkOnAfterAStop()
	w.crashAll()
	for _, relay := range []string{"east-1", "east-2", "east-3"} {
		w.ok(os.RemoveAll(w.folder(relay)))
	}
	w.cut()
	w.StartAll()
	time.Sleep(3 * time.Minute)
	s.lacks(after)
}

func forgetsWhatWasOffAir(t *testing.T, s *store) {
	w := tapeRuledFromTheWest(t, s.kept)
	w.start()
	w.cut(west...)
	time.Sleep(5 * time.Second)
	onAir, offAir := w.offAirBeyondACut("west-1")
	w.cut()
	time.Sleep(10 * time.Second)
	w.stop()
	time.Sleep(time.Minute)
	w.awaitDrop()
	s.lacks(offAir)
	w.keepsOnly(onAir, offAir)
}
