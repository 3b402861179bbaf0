package web

import (
	"os/exec"
	"testing"

	"trunkline/internal/lab/known"
)

// The cases run the library on a mock clock.
func TestDialsThatABrowserHoldsUpDelayNoFailover(t *testing.T) {
	for _, name := range []string{"two names have one address", "the page may not fetch", "a failover has no spare"} {
		t.Run(name, func(t *testing.T) {
			known.Bug(t, "bug-a-browser-holds-dials-back", "it is not back in time", func(t *testing.T) { runInNode(t, "--test-name-pattern", name, "test/open/dials.js") })
		})
	}
}

func TestAFarBrowserLeavesCutMediaInTime(t *testing.T) {
	known.Bug(t, "bug-a-cut-path-can-take-over-3-s", "it is not back in time", func(t *testing.T) { runInNode(t, "test/open/paths.js") })
}

func runInNode(t *testing.T, arguments ...string) {
	if out, err := exec.CommandContext(t.Context(), "node", append([]string{"--test"}, arguments...)...).CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
}
