package replica

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"trunkline/internal/base/media"
	"trunkline/internal/recording"
)

func openFixture(t *testing.T) *Replica {
	dir := t.TempDir()
	uncopied := os.CopyFS(dir, os.DirFS("testdata"))
	replicas, err := NewDisk(dir).Replicas()
	if err := errors.Join(uncopied, err); err != nil || len(replicas) != 1 {
		t.Fatalf("it opened %d copies: %v", len(replicas), err)
	}
	return replicas[0]
}

func TestACopyOfFormat1OpensAfterACrash(t *testing.T) {
	r := openFixture(t)
	if err := errors.Join(os.WriteFile(r.pathOf(4)+".new", []byte("TLRP"), 0o600), r.Save()); err != nil {
		t.Fatal(err)
	}
	changes, err := r.Changes(Cursor{})
	if meta := r.Meta(); err != nil || len(changes.Pieces) != 1 || meta.Meeting != "all-hands" || meta.Duration != 1500*time.Millisecond || meta.Taken[17] != 0 {
		t.Errorf("it has %+v and %+v: %v", meta, changes, err)
	}
}

func TestAPieceThatHasRottedIsLackedAgain(t *testing.T) {
	r := openFixture(t)
	before, _ := r.Changes(Cursor{})
	piece, _ := r.Piece(3)
	piece[len(piece)-1]++
	if err := os.WriteFile(r.pathOf(3), piece, 0o600); err != nil {
		t.Fatal(err)
	}
	_, err := r.Piece(3)
	if _, lacks, _ := r.Lacks(before.Pieces[0]); !errors.Is(err, recording.ErrChanged) || !lacks {
		t.Errorf("reading it gives %v, and it is lacked: %v", err, lacks)
	}
}

func TestADiskThatHangsIsUnfitAndStillServes(t *testing.T) {
	r := openFixture(t)
	stuck := filepath.Join(r.dir, "000009.piece.new")
	if err := unix.Mkfifo(stuck, 0o600); err != nil {
		t.Fatal(err)
	}
	go func() { _ = r.Add(9, nil) }() // it never returns
	for deadline := time.Now().Add(time.Minute); r.disk.Fit(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("it is still fit")
		}
	}
	changes, unlisted := r.Changes(Cursor{})
	if _, err := r.Piece(3); err != nil || unlisted != nil || len(changes.Pieces) != 1 {
		t.Errorf("it lists %d pieces: %v, %v", len(changes.Pieces), unlisted, err)
	}
}

func TestALateSampleDoesNotStandForALostPiece(t *testing.T) {
	r := openFixture(t)
	_, unlisted := r.Changes(Cursor{})
	unharmed := os.Truncate(r.pathOf(3), 30)
	_, _ = r.Piece(3)
	late := []recording.Sample{{Stream: recording.Stream{Track: recording.Chapter}, Seq: 1}}
	if err := errors.Join(unlisted, unharmed, r.Add(3, late), r.Recover()); err != nil || r.Meta().Covers.Has(3) {
		t.Errorf("it covers %v: %v", r.Meta().Covers, err)
	}
}

func TestAHoleThatIsFilledWhileLiveIsSaved(t *testing.T) {
	disk := NewDisk(t.TempDir())
	r := disk.Create(Meta{Info: recording.Info{ID: "live", State: recording.Live}})
	unadded := r.Add(5, nil)
	r.Update(func(m *Meta) { m.SetTaken(7, 0) })
	unsaved := r.Save()
	r.Update(func(m *Meta) { m.Cover(recording.Window(5)) })
	if err := errors.Join(unadded, unsaved, r.Save()); err != nil {
		t.Fatal(err)
	}
	if again, err := disk.open("live"); err != nil || !again.Meta().Covers.Has(5) {
		t.Errorf("after a power cut it lacks that window: %v", err)
	}
}

func reopen(t *testing.T, r *Replica) *Replica {
	again, err := r.disk.open(r.Meta().ID)
	if err == nil {
		err = errors.Join(again.Recover(), again.Save())
	}
	if err != nil {
		t.Fatal(err)
	}
	return again
}

func sounds(from, to media.Seq) (samples []recording.Sample) {
	for seq := from; seq < to; seq++ {
		at := time.Duration(seq) * 20 * time.Millisecond
		samples = append(samples, recording.Sample{Stream: recording.Stream{Track: recording.Voice}, At: at, Seq: seq, Previous: seq - 1, Data: []byte{1}})
	}
	return samples
}

func beginCopy(t *testing.T) *Replica {
	return NewDisk(t.TempDir()).Create(Meta{Info: recording.Info{ID: "id", State: recording.Live}})
}

func TestATornTailIsKeptUpToTheTearAndNeverTakenForWhole(t *testing.T) {
	r := beginCopy(t)
	err := errors.Join(r.Append(0, sounds(1, 5)), r.Append(0, sounds(5, 10)), r.Append(0, sounds(10, 15)))
	tail, unread := os.ReadFile(r.tailOf(0))
	if err := errors.Join(err, unread, os.Truncate(r.tailOf(0), int64(len(tail)-1))); err != nil {
		t.Fatal(err)
	}
	r = reopen(t, reopen(t, r))
	if _, err := os.Stat(r.tailOf(0)); err == nil {
		t.Error("the tail is left")
	}
	piece, _ := r.Piece(0)
	if samples, err := recording.Parse(piece); len(samples) != 9 || r.Meta().Covers != nil {
		t.Errorf("it has %d samples, and covers %v: %v", len(samples), r.Meta().Covers, err)
	}
}

func TestAWindowIsCoveredOnlyOnceWhatIsSoughtHasCome(t *testing.T) {
	r := beginCopy(t)
	better, _ := recording.Summarize(0, recording.Encode(sounds(1, 100)))
	if err := errors.Join(r.Add(0, sounds(1, 10)), r.Seek([]recording.Summary{better}), r.Save()); err != nil {
		t.Fatal(err)
	}
	r = reopen(t, r)
	r.Update(func(m *Meta) { m.Cover(recording.Window(0)) }) // as on the word of another poor copy
	for _, to := range []media.Seq{50, 100} {
		if err := r.Add(0, sounds(10, to)); err != nil || r.Meta().Covers.Has(0) != (to == 100) {
			t.Errorf("with %d sounds it covers %v: %v", to, r.Meta().Covers, err)
		}
	}
}

func TestADiskThatFillsIsUnfitWellBeforeItRefusesPieces(t *testing.T) {
	r, free := beginCopy(t), uint64(600)
	r.disk.statfs = func(_ string, stat *unix.Statfs_t) error {
		stat.Bsize, stat.Blocks, stat.Bavail = 1<<10, 2560, free
		return nil
	}
	whileUnfit := 0
	for window := 0; r.Add(window, []recording.Sample{{Seq: media.Seq(window + 1), Data: make([]byte, 1<<10)}}) == nil; window++ {
		free--
		if !r.disk.Fit() {
			whileUnfit++
		}
	}
	r.Update(func(m *Meta) { m.Lose(recording.Window(99)) })
	if err := r.Save(); err != nil || whileUnfit < 200 || free < 256 {
		t.Errorf("it took %d pieces while unfit, and left %d blocks: %v", whileUnfit, free, err)
	}
}

// incomplete has the first of three pieces.
func incomplete(end recording.End) Meta {
	return Meta{Info: recording.Info{ID: "a", State: recording.Incomplete}, Account: recording.Account{End: end, Covers: recording.Window(0)}}
}

func TestALossOutlivesAReleaseThatKeepsNoAccount(t *testing.T) {
	for _, end := range []recording.End{{At: recording.StartOf(3)}, {At: recording.Forever, Idle: recording.StartOf(3)}} {
		disk := NewDisk(t.TempDir())
		r := disk.Create(incomplete(end))
		older := fmt.Sprintf(`{"format": 1, "id": "a", "state": "ready", "from_start": true, "end": {"at_ns": %d}}`, end.At)
		if err := errors.Join(r.Save(), os.WriteFile(filepath.Join(r.dir, metaFile), []byte(older), 0o600)); err != nil {
			t.Fatal(err)
		}
		r, err := disk.open("a")
		if err != nil {
			t.Fatal(err)
		}
		if meta := r.Meta(); meta.State != recording.Incomplete || meta.Lacking().Count() != 2 {
			t.Errorf("it is %s, and lacks %v", meta.State, meta.Lacking())
		}
	}
}

func TestRoomIsMeasuredWhereTheRecordingsAre(t *testing.T) {
	disk := NewDisk(t.TempDir())
	if err := disk.CheckRoom(); err != nil {
		t.Errorf("before the first recording: %v", err)
	}
	disk.statfs = func(path string, stat *unix.Statfs_t) error {
		stat.Bsize, stat.Blocks, stat.Bavail = 4096, 1<<20, 1<<20
		if path == disk.root {
			stat.Bavail = 0
		}
		return nil
	}
	if disk.CheckRoom() == nil {
		t.Error("a full volume has room")
	}
}

func TestAWindowThatWasUnattendedStaysSoOnceWhatWasSoughtHasCome(t *testing.T) {
	for _, attended := range []bool{false, true} {
		r, window := beginCopy(t), recording.Window(0)
		whole, _ := recording.Summarize(0, recording.Encode(sounds(10, 100)))
		r.Update(func(m *Meta) {
			if m.Close(window); attended {
				m.Cover(window)
			}
		})
		err := r.Seek([]recording.Summary{whole})
		r.Update(func(m *Meta) { m.Close(window) }) // as on another copy's word
		if err := errors.Join(err, r.Add(0, sounds(10, 100))); err != nil || !r.Meta().Covers.Has(0) || r.Meta().Unattended.Has(0) == attended {
			t.Errorf("attended %v, it has %+v: %v", attended, r.Meta().Account, err)
		}
	}
}
