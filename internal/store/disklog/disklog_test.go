package disklog

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

var frames = [][]byte{[]byte("first"), {}, []byte("the third and last")}

func logIn(dir string) string { return filepath.Join(dir, "test.log") }

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// written returns a directory with a closed log of frames, and that log's bytes.
func written(t testing.TB) (dir string, file []byte) {
	dir = t.TempDir()
	log, _, err := Open(logIn(dir))
	must(t, err)
	must(t, log.Replace([]byte("replaced")))
	must(t, log.Replace(frames[0]))
	for _, frame := range frames[1:] {
		must(t, log.Append(frame))
	}
	must(t, log.Close())
	file, err = os.ReadFile(logIn(dir))
	must(t, err)
	return dir, file
}

func reopen(t *testing.T, dir string) Contents {
	log, contents, err := Open(logIn(dir))
	must(t, err)
	must(t, log.Close())
	return contents
}

func same(a, b [][]byte) bool { return slices.EqualFunc(a, b, bytes.Equal) }

func TestALogIsReadBackAndACopyIsKnown(t *testing.T) {
	dir, file := written(t)
	if got := reopen(t, dir); !same(got.Frames, frames) || got.Corrupt || got.Copied {
		t.Errorf("the original: %+v", got)
	}
	other := t.TempDir()
	must(t, os.WriteFile(logIn(other), file, 0o600))
	if got := reopen(t, other); !same(got.Frames, frames) || !got.Copied {
		t.Errorf("a copy: %+v", got)
	}
}

func TestATornWriteLosesOnlyItself(t *testing.T) {
	_, file := written(t)
	next := appendFrame(nil, []byte("never synced"))
	for kept := range len(next) {
		lostEnd, lostStart := bytes.Clone(next), bytes.Clone(next)
		clear(lostEnd[kept:])
		clear(lostStart[:max(kept, 4)])
		for _, tail := range [][]byte{next[:kept], lostEnd, lostStart} {
			got, err := parse(slices.Concat(file, tail), 0)
			if err != nil || got.Corrupt || !same(got.Frames, frames) {
				t.Fatalf("tail %q: %+v, %v", tail, got, err)
			}
		}
	}
}

func TestDamageToAnySyncedByteDiscardsTheLog(t *testing.T) {
	_, file := written(t)
	for at := range file {
		damaged := bytes.Clone(file)
		damaged[at] ^= 0x10
		got, err := parse(damaged, 0)
		must(t, err)
		if inLastSeal := at >= len(file)-len(seal(0)); inLastSeal && !same(got.Frames, frames) {
			t.Errorf("damage to the last seal, at %d, lost frames", at)
		} else if !inLastSeal && (!got.Corrupt || got.Frames != nil) {
			t.Errorf("damage at %d: %+v", at, got)
		}
	}
}

func TestAnotherFormatIsRefusedAndLeftAlone(t *testing.T) {
	dir, file := written(t)
	binary.BigEndian.PutUint32(file[len(magic):], Format+1)
	checksummed(file[:headerSize-4], 0)
	must(t, os.WriteFile(logIn(dir), file, 0o600))
	if _, _, err := Open(logIn(dir)); err == nil || !strings.Contains(err.Error(), "format 2") {
		t.Errorf("got %v", err)
	}
	if after, _ := os.ReadFile(logIn(dir)); !bytes.Equal(after, file) {
		t.Error("the log was changed")
	}
}

func TestADirectoryServesOneRelay(t *testing.T) {
	dir := t.TempDir()
	log, _, err := Open(logIn(dir))
	must(t, err)
	if _, _, err := Open(logIn(dir)); err == nil || !strings.Contains(err.Error(), "in use") {
		t.Errorf("got %v", err)
	}
	must(t, log.Close())
}

func TestAfterAFailureOnlyReplaceSucceeds(t *testing.T) {
	dir := t.TempDir()
	log, _, err := Open(logIn(dir))
	must(t, err)
	must(t, log.Replace(frames[0]))
	must(t, log.file.Close())
	if log.Append(frames[1]) == nil || log.Append(frames[2]) == nil {
		t.Error("a frame was acknowledged on a failed file")
	}
	must(t, log.Replace(frames[2]))

	must(t, os.Mkdir(log.path+".new", 0o700))
	if log.Replace(frames[0]) == nil {
		t.Error("a log was replaced with nowhere to write it")
	}
	must(t, log.Close())
	if got := reopen(t, dir); !same(got.Frames, frames[2:]) {
		t.Errorf("got %+v", got)
	}
}

func FuzzParse(f *testing.F) {
	_, file := written(f)
	f.Add(file)
	f.Fuzz(func(t *testing.T, log []byte) {
		contents, _ := parse(log, 0)
		for _, frame := range contents.Frames {
			if contents.Corrupt || !bytes.Contains(log, appendFrame(nil, frame)) {
				t.Errorf("frame %q is not whole in a sound log", frame)
			}
		}
	})
}
