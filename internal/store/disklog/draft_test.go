package disklog

import (
	"os"
	"path/filepath"
	"testing"
)

// A crash comes between the sync of a snapshot and its rename. The next start writes a shorter one to the same draft.
func TestADraftThatACrashLeftMakesNoLogPassForACopy(t *testing.T) {
	dir, elsewhere := t.TempDir(), filepath.Join(t.TempDir(), "log")
	crashed, _, err := Open(elsewhere)
	must(t, err)
	must(t, crashed.Replace(make([]byte, 1000)))
	must(t, crashed.Close())
	must(t, os.Rename(elsewhere, logIn(dir)+".new"))

	log, _, err := Open(logIn(dir))
	must(t, err)
	must(t, log.Replace(frames[0]))
	must(t, log.Append(frames[1]))
	must(t, log.Close())
	if got := reopen(t, dir); got.Copied || !same(got.Frames, frames[:2]) {
		t.Errorf("a log that nobody has touched: copied is %v, with %d frames", got.Copied, len(got.Frames))
	}
}
