package sim_test

import (
	"testing"

	"trunkline/internal/lab/known"
)

func TestAPictureAlwaysPlaysBesideAVoiceOn300Kbps(t *testing.T) {
	t.Parallel()
	known.Bug(t, "bug-control-floods-a-thin-trunk", "resume_3s", alwaysHolds("a-voice-beside-a-picture-on-300-kbps"))
}

func TestPicturesAlwaysPlayBesideManyVoicesOnAWiderTrunk(t *testing.T) {
	t.Parallel()
	known.Bug(t, "bug-control-floods-a-thin-trunk", "resume_3s", alwaysHolds("many-voices-on-1500-kbps"))
}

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
	if failed := failures(t, name, seeds); failed > most {
		t.Errorf("%d of %d seeds break a promise", failed, seeds)
	}
}
