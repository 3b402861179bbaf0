package sim_test

import (
	"testing"

	"trunkline/internal/lab/scenario"
)

// Without the care for a scant trunk a third of the seeds fail. Those that still do are an open bug.
func TestAPictureMostlyPlaysBesideAVoiceOn300Kbps(t *testing.T) {
	t.Parallel()
	s, err := scenario.Load("testdata/a-voice-beside-a-picture-on-300-kbps.yaml")
	if err != nil {
		t.Fatal(err)
	}
	const seeds, most = 50, 10
	failed := 0
	for s.Seed = 1; s.Seed <= seeds; s.Seed++ {
		if runSeed(s).Failure() != "" {
			failed++
		}
	}
	if failed > most {
		t.Errorf("%d of %d seeds break a promise", failed, seeds)
	}
}
