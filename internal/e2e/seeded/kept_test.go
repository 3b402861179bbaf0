package seeded

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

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
