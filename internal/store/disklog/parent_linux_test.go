package disklog

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"trunkline/internal/lab/needs"
)

func TestTheParentsOfANewDirectoryAreSynced(t *testing.T) {
	const rootVariable = "TRUNKLINE_TEST_ROOT"
	if root := os.Getenv(rootVariable); root != "" {
		reopen(t, filepath.Join(root, "new", "data"))
		return
	}
	needs.Program(t, exec.CommandContext(t.Context(), "strace", "true").Run())
	root := t.TempDir()
	traced := exec.CommandContext(t.Context(), "strace", "-f", "-y", "-e", "trace=fsync", os.Args[0], "-test.run", t.Name())
	traced.Env = append(os.Environ(), rootVariable+"="+root)
	calls, err := traced.CombinedOutput()
	must(t, err)
	for _, parent := range []string{root, filepath.Join(root, "new")} {
		if !strings.Contains(string(calls), "<"+parent+">") {
			t.Errorf("%s was not synced:\n%s", parent, calls)
		}
	}
}
