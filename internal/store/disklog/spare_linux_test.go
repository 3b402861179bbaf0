package disklog

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// onSmallDisk runs the test again in a namespace that has a disk of 1 MB, and there returns its directory.
func onSmallDisk(t *testing.T) (dir string) {
	const variable = "TRUNKLINE_TEST_SMALL_DISK"
	if dir := os.Getenv(variable); dir != "" {
		must(t, unix.Mount("none", dir, "tmpfs", 0, "size=1m"))
		return dir
	}
	if out, err := exec.CommandContext(t.Context(), "unshare", "-rm", "true").CombinedOutput(); err != nil {
		t.Skipf("no mount namespace: %v %s", err, out)
	}
	again := exec.CommandContext(t.Context(), "unshare", "-rm", os.Args[0], "-test.run=^"+t.Name()+"$")
	again.Env = append(os.Environ(), variable+"="+t.TempDir())
	if out, err := again.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, out)
	}
	return ""
}

func TestALoneFullDiskForgetsWhatIsErased(t *testing.T) {
	t.Parallel()
	dir := onSmallDisk(t)
	if dir == "" {
		return
	}
	other, err := os.Create(filepath.Join(dir, "other"))
	must(t, err)
	fill := func() {
		for _, err := other.Write(make([]byte, 4096)); err == nil; {
			_, err = other.Write(make([]byte, 4096))
		}
	}
	open := func() *Log {
		log, _, err := Open(logIn(dir))
		must(t, err)
		log.KeepSpare()
		return log
	}
	log, kept := open(), bytes.Repeat([]byte("kept"), 50_000)
	must(t, log.Replace(kept))
	for _, restarts := range []bool{false, true, false} {
		must(t, log.Append([]byte("secret")))
		fill()
		for err = nil; err == nil; {
			err = log.Append(make([]byte, 1000))
		}
		if !errors.Is(err, unix.ENOSPC) || !errors.Is(log.Replace(bytes.Repeat(kept, 2)), unix.ENOSPC) {
			t.Fatalf("a full disk gives %v, or takes a larger log", err)
		}
		if restarts {
			must(t, log.Close())
			log = open()
		}
		fill()
		must(t, log.Replace(kept))
		if got, err := Read(logIn(dir)); err != nil || got.Copied || !same(got.Frames, [][]byte{kept}) {
			t.Fatalf("the log has %d frames: %v", len(got.Frames), err)
		}
	}
}
