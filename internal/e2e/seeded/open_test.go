package seeded

import (
	"testing"

	"trunkline/internal/lab/known"
	"trunkline/internal/relay/relaytest"
)

func replay(file string) func(*testing.T) {
	return func(t *testing.T) {
		p := load(file)
		relaytest.Virtual(t, func(t *testing.T) { report(t, p, enact(t, p)) })
	}
}

func TestSpeechIsNamedThatItsRelayTookIntoAPowerCut(t *testing.T) {
	t.Parallel()
	known.Bug(t, "bug-half-a-second-of-speech-goes-unnamed", "speech is neither played nor named", replay("testdata/open/unnamed-gap.json"))
}
