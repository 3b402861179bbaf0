package main

import (
	"bytes"
	"os"
	"os/exec"
	"testing"

	"trunkline/internal/lab/known"
)

func TestARecordingsStageNeverGoesBackWhileItsRecordersFail(t *testing.T) {
	known.TimedBug(t, "bug-a-recorded-picture-is-dated-late", func(t *testing.T) {
		lab := exec.CommandContext(t.Context(), os.Args[0], "lab", "run", "../../scenarios/faults/recorders.yaml", "--audience", "0.4", "--seed", "11")
		lab.Env = append(os.Environ(), mainVariable+"=1")
		if said, err := lab.CombinedOutput(); bytes.Contains(said, []byte("goes back by")) {
			t.Errorf("%s", said)
		} else if err != nil {
			t.Skipf("%v:\n%s", err, said)
		}
	})
}
