package replica

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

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
