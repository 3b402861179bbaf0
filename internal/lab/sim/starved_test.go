package sim_test

import (
	"fmt"
	"testing"

	"trunkline/internal/lab/sim"
)

// starved leaves every relay too little CPU for its fixed work, and crashes one meanwhile.
func starved(t *testing.T, seed uint64) *sim.Result {
	return runSeed(withEvents(t, seed,
		fmt.Sprintf("{at: 3s, throttle: all, to: %d%%, for: 7s}", 2+seed*7%19),
		fmt.Sprintf("{at: 4s, within: 4s, crash: last-ack, restart_after: 1s, disk: %s}", []string{"kept", "empty", "old"}[seed%3])))
}

// TestTooLittleCPUCostsTimeButNoRightAnswer holds the promises that have no deadline. It takes -seeds.
func TestTooLittleCPUCostsTimeButNoRightAnswer(t *testing.T) {
	t.Parallel()
	sweep(t, "starved", func(uint64, *sim.Result) {})
}
