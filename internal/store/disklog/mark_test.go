package disklog

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

func TestABackupThatIsCopiedOverItsOriginalIsKnown(t *testing.T) {
	cp := func(args ...string) {
		if output, err := exec.CommandContext(t.Context(), "cp", args...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
	}
	for _, flag := range []string{"-a", "-R"} {
		dir, backup := t.TempDir(), filepath.Join(t.TempDir(), "backup")
		log, _, err := Open(logIn(dir))
		must(t, err)
		must(t, log.Replace(frames[0]))
		cp("-a", dir, backup)
		must(t, log.Append(frames[1]))
		must(t, log.Close())

		must(t, os.Chmod(logIn(dir), 0o640))
		if got := reopen(t, dir); got.Copied {
			t.Error("a log whose mode has changed passes for a copy")
		}
		cp(flag, backup+"/.", dir)
		if got := reopen(t, dir); !got.Copied || !same(got.Frames, frames[:1]) {
			t.Errorf("after cp %s: %+v", flag, got)
		}
	}
}
