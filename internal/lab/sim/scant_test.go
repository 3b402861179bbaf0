package sim_test

import (
	"testing"

	"trunkline/internal/lab/scenario"
)

// Without the care for a scant trunk a third of the seeds fail. Those that still do are an open bug.
func TestAPictureMostlyPlaysBesideAVoiceOn300Kbps(t *testing.T) {
	mostlyHolds(t, "a-voice-beside-a-picture-on-300-kbps", 50, 10)
}

// Without it half of them do.
func TestPicturesMostlyPlayBesideManyVoicesOnAWiderTrunk(t *testing.T) {
	mostlyHolds(t, "many-voices-on-1500-kbps", 16, 3)
}

func mostlyHolds(t *testing.T, name string, seeds uint64, most int) {
	t.Parallel()
	s, err := scenario.Load("testdata/" + name + ".yaml")
	if err != nil {
		t.Fatal(err)
	}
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
