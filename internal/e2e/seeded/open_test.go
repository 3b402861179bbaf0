package seeded

import (
	"testing"

	"trunkline/internal/lab/known"
	"trunkline/internal/relay/relaytest"
)

// About half of the plan's runs show it.
func TestAStopThatCommitsLateTakesNoSoundBack(t *testing.T) {
	t.Parallel()
	known.Bug(t, "bug-a-late-stop-takes-sound-back", "a sound is taken back", func(t *testing.T) {
		p := load("testdata/open/a-stop-commits-late.json")
		for try := 0; try < 60 && !t.Failed(); try++ {
			relaytest.Virtual(t, func(t *testing.T) { report(t, p, enact(t, p)) })
		}
	})
}
