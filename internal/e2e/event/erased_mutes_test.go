package event

import (
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"trunkline/internal/recording"
)

// muteBeyondACut leaves the cut, and returns the sounds that the east has heard well after the mute.
func (w *taping) muteBeyondACut() (muted []uint32) {
	w.start()
	w.cut(west...)
	time.Sleep(5 * time.Second)
	w.api("west-1", "PUT /attendees/ada/muted/microphone", "", http.StatusAccepted)
	w.notDecided("east-1", "DELETE /attendees/ada/muted/microphone")
	time.Sleep(2 * time.Second)
	return w.listen(12 * time.Second)
}

func (w *taping) listen(span time.Duration) (heard []uint32) {
	w.locked(func() { w.played[recording.Voice] = nil })
	time.Sleep(span)
	w.locked(func() { heard = w.played[recording.Voice] })
	return heard
}

// countIn counts some sounds in a stored piece.
func countIn(piece []byte, sounds []uint32) int {
	return len(slices.DeleteFunc(must(recording.Parse(piece)), func(s recording.Sample) bool {
		return s.Track != recording.Voice || s.Data == nil || !slices.Contains(sounds, numberOf(s.Data))
	}))
}

func (w *taping) countOnDisks(sounds []uint32) (count int) {
	for _, relay := range w.onDisk() {
		for _, file := range must(filepath.Glob(filepath.Join(w.folder(relay), "*.piece"))) {
			count += countIn(must(os.ReadFile(file)), sounds)
		}
		count += len(must(filepath.Glob(filepath.Join(w.folder(relay), "tail-*"))))
	}
	return count
}

// stopAfterAnUnmute heals the cut first, and wants what follows to be whole.
func (w *taping) stopAfterAnUnmute() {
	w.cut()
	time.Sleep(10 * time.Second)
	w.api("west-1", "DELETE /attendees/ada/muted/microphone", "", http.StatusNoContent)
	w.listen(5 * time.Second)
	w.stop()
	time.Sleep(time.Minute)
	w.isReady()
}

func TestAVoiceThatWasMutedBeyondACutLeavesTheDisks(t *testing.T) {
	inTapingRuledFromTheWest(t, func(t *testing.T, w *taping) {
		muted := w.muteBeyondACut()
		w.stopAfterAnUnmute()
		if count := w.countOnDisks(muted); count > 0 || len(muted) == 0 {
			t.Errorf("the disks still have %d of the %d sounds", count, len(muted))
		}
	})
}

func forgetsAMutedVoice(t *testing.T, s *store) {
	w := tapeRuledFromTheWest(t, s.kept)
	muted := w.muteBeyondACut()
	w.stopAfterAnUnmute()
	w.awaitDrop()
	s.lacks(muted)
}

func (s *store) lacks(muted []uint32) {
	for _, key := range s.pieces() {
		body, _, _, err := minio.Core{Client: s3Client(s.address)}.GetObject(s.t.Context(), s.bucket, key, minio.GetObjectOptions{})
		if count := countIn(must(io.ReadAll(must(body, err))), muted); count > 0 {
			s.t.Errorf("%s still has %d of the %d sounds", key, count, len(muted))
		}
		must(key, body.Close())
	}
}

func keepsTwoCopiesUntilItIsErased(t *testing.T, s *store) {
	w := tapeRuledFromTheWest(t, s.kept)
	w.muteBeyondACut()
	w.Crash("west-3")
	w.cut()
	time.Sleep(10 * time.Second)
	w.stop()
	w.ada.Close()
	for range 30 {
		time.Sleep(time.Second)
		if len(w.onDisk()) < 2 { // it would be made again, over and over
			t.Fatalf("only %v has a copy", w.onDisk())
		}
	}
	w.Restart("west-3")
	time.Sleep(70 * time.Second)
	w.awaitDrop()
}

func TestNothingIsErasedWhileARelayIsAwayThatMayKnowOfAnUnmute(t *testing.T) {
	inTapingRuledFromTheWest(t, func(t *testing.T, w *taping) {
		muted := w.muteBeyondACut()
		const away = "west-3"
		w.Crash(away)
		w.cut()
		time.Sleep(10 * time.Second)
		w.stop()
		for _, kept := range []bool{true, false} {
			time.Sleep(time.Minute)
			if count := w.countOnDisks(muted); (count > 0) != kept {
				t.Errorf("the disks have %d of the sounds, while a relay is away: %v", count, kept)
			}
			w.Restart(away)
		}
	})
}

func (w *taping) healAndLose(window int) {
	w.cut()
	time.Sleep(20 * time.Second)
	w.crashAll()
	for _, relay := range w.onDisk() {
		w.ok(os.RemoveAll(w.pieceOn(relay, window)))
	}
	w.StartAll()
	time.Sleep(10 * time.Second)
}

func TestAMutedVoiceLeavesAnIncompleteRecording(t *testing.T) {
	inTapingRuledFromTheWest(t, func(t *testing.T, w *taping) {
		muted := w.muteBeyondACut()
		w.healAndLose(1)
		w.api("east-1", "DELETE /recording", "", http.StatusNoContent)
		time.Sleep(30 * time.Second)
		if count := w.countOnDisks(muted); count > 0 {
			t.Errorf("the disks still have %d of the sounds", count)
		}
	})
}

func TestAMutedVoiceLeavesThoughANoteIsLost(t *testing.T) {
	t.Parallel()
	for name, window := range map[string]int{"of its sender": 0, "of the mute": 2} {
		t.Run(name, func(t *testing.T) {
			inTapingRuledFromTheWest(t, func(t *testing.T, w *taping) {
				muted := w.muteBeyondACut()
				w.healAndLose(window)
				w.api("east-1", "DELETE /recording", "", http.StatusNoContent)
				time.Sleep(30 * time.Second)
				if stored, played := w.countOnDisks(muted), len(muted)-w.notPlayed("east-1", muted); stored+played > 0 || len(muted) == 0 {
					t.Errorf("of %d muted sounds, %d are played, and the disks have %d", len(muted), played, stored)
				}
			})
		})
	}
}

// asOfAnEarlierRelease leaves a recording.json only the fields that such a release wrote.
func asOfAnEarlierRelease(text []byte) []byte {
	var fields map[string]json.RawMessage
	must(text, json.Unmarshal(text, &fields))
	const known = "format id meeting generation region started state duration_ns bytes since end covers pieces digest taken others from_start announced"
	maps.DeleteFunc(fields, func(name string, _ json.RawMessage) bool { return !slices.Contains(strings.Fields(known), name) })
	return must(json.Marshal(fields))
}

// finishUnerased stops all relays, while one that is away holds the erasure up.
func (w *taping) finishUnerased() (muted []uint32) {
	muted = w.muteBeyondACut()
	w.Crash("west-3")
	w.cut()
	time.Sleep(10 * time.Second)
	w.stop()
	w.ada.Close()
	time.Sleep(time.Minute)
	w.crashAll()
	w.ok(os.RemoveAll(w.folder("west-3")))
	return muted
}

func TestAMutedVoiceLeavesTheCopiesOfAnEarlierRelease(t *testing.T) {
	inTapingRuledFromTheWest(t, func(t *testing.T, w *taping) {
		muted := w.finishUnerased()
		for _, relay := range w.onDisk() {
			path := filepath.Join(w.folder(relay), "recording.json")
			w.ok(os.WriteFile(path, asOfAnEarlierRelease(must(os.ReadFile(path))), 0o600))
		}
		before := w.countOnDisks(muted)
		w.StartAll()
		time.Sleep(70 * time.Second)
		if count := w.countOnDisks(muted); count > 0 || before == 0 {
			t.Errorf("the disks still have %d of %d sounds", count, before)
		}
	})
}

func forgetsWhatAnEarlierReleaseLeft(t *testing.T, s *store) {
	w := tapeRuledFromTheWest(t, s.kept)
	muted := w.finishUnerased()
	for _, relay := range w.onDisk() {
		w.ok(os.RemoveAll(w.folder(relay)))
	}
	w.StartAll()
	time.Sleep(70 * time.Second)
	s.lacks(muted)
	if got := w.contents("east-1"); got.State != recording.Ready || len(w.samples("east-1")) == 0 {
		t.Errorf("the API has %+v", got.Listing)
	}
}
