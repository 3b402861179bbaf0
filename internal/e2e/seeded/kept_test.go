package seeded

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"trunkline/internal/lab/known"
	"trunkline/internal/relay/relaytest"
)

func TestPlansThatOnceFailed(t *testing.T) {
	for _, file := range must(filepath.Glob("testdata/*.json")) {
		t.Run(filepath.Base(file), func(t *testing.T) {
			t.Parallel()
			var p plan
			must(0, json.Unmarshal(must(os.ReadFile(file)), &p))
			relaytest.Virtual(t, func(t *testing.T) { report(t, p, enact(t, p)) })
		})
	}
}

// About one try in six shows it.
func TestAHealAfterAnEndingNamesNothingAsUnheard(t *testing.T) {
	t.Parallel()
	known.Bug(t, "bug-a-heal-after-an-ending-is-named-unheard", `"Relays":["west-2"]`, func(t *testing.T) {
		p := load("testdata/open/a-voice-of-an-ended-meeting.json")
		for try := 0; try < 100 && !t.Failed(); try++ {
			relaytest.Virtual(t, func(t *testing.T) { report(t, p, enact(t, p)) })
		}
	})
}
