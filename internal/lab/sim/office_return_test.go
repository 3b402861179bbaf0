package sim_test

import (
	"strings"
	"testing"

	"trunkline/internal/lab/known"
	"trunkline/internal/lab/scenario"
)

const officeRelayReturns = "open/an-office-relay-returns-to-a-full-line"

func TestAnOfficeRelayThatReturnsOverflowsNoBasePackets(t *testing.T) {
	t.Parallel()
	eachSeedOf(t, officeRelayReturns, 16, func(s *scenario.Scenario) {
		if failure := runSeed(s).Failure(); strings.Contains(failure, "overflowed") {
			t.Errorf("seed %d: %s", s.Seed, failure)
		}
	})
}

func TestAMoveToAnOfficeRelayNeverBreaksAPromise(t *testing.T) {
	t.Parallel()
	const overflow, lack = "base packets overflowed", "it was offered higher layers and nothing of"
	for symptom, other := range map[string]string{overflow: lack, lack: overflow} {
		t.Run(symptom, func(t *testing.T) {
			t.Parallel()
			known.Bug(t, "bug-a-second-after-a-move-in-an-office", symptom, alwaysHolds("open/a-move-to-an-office-relay", other))
		})
	}
}

// Over a third of the seeds once did.
func TestAMoveToAnOfficeRelaySeldomBreaksAPromise(t *testing.T) {
	t.Parallel()
	if failed := failures(t, "open/a-move-to-an-office-relay", 24); failed > 4 {
		t.Errorf("%d of 24 seeds break a promise", failed)
	}
}
