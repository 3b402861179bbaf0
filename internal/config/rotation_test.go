package config

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestTheManualsRotationWorksOnAnyKeyFileThatIsAccepted(t *testing.T) {
	manual, err := os.ReadFile("../../docs/changes.md")
	if err != nil {
		t.Fatal(err)
	}
	_, script, _ := strings.Cut(string(manual), "```sh\nkeys()")
	lines := strings.Split("keys()"+script, "\n")
	old, fresh := NewKey(), NewKey()
	for _, saved := range []string{old, old + "\n", old + "\n\n", "\n" + old + " \n", "\ufeff" + old + "\r\n"} {
		path := filepath.Join(t.TempDir(), "cluster.key")
		if err := os.WriteFile(path, []byte(saved), 0o600); err != nil {
			t.Fatal(err)
		}
		for i, want := range [][]string{{old, fresh}, {fresh, old}, {fresh}} {
			step := exec.CommandContext(t.Context(), "sh", "-ec", "trunkline() { echo "+fresh+"; }\n"+lines[0]+"\n"+lines[1+i])
			step.Dir = filepath.Dir(path)
			if output, err := step.CombinedOutput(); err != nil {
				t.Fatalf("%v: %s", err, output)
			}
			if text, _ := os.ReadFile(path); !slices.Equal(strings.Fields(string(text)), want) {
				t.Fatalf("from %q, step %d leaves %q", saved, i+1, text)
			}
		}
	}
}
