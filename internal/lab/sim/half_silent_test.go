package sim_test

import (
	"testing"

	"trunkline/internal/lab/scenario"
)

// A dial across the long trunk takes 850 ms, from when the first links have ended after 400.
func TestAShortTrunkDoesNotWaitForAFarRegionThatHasLostAZoneToo(t *testing.T) {
	t.Parallel()
	s, err := scenario.Parse("half.yaml", []byte(`
duration: 7s
regions: {a: 4, b: 4, c: 4}
trunks: [{between: [a, b], delay: 30ms}, {between: [b, c], delay: 150ms}]
meetings: [{name: talk, attendees: {b: 12}, senders: {a: 4}, join_over: 1s}]
events:
  - {at: 3s, pause: a-1}
  - {at: 3s, pause: a-2}
  - {at: 3s, pause: b-1}
  - {at: 3s, pause: b-2}
  - {at: 3s, pause: c-1}
  - {at: 3s, pause: c-2}
`))
	if err != nil {
		t.Fatal(err)
	}
	result := run(s)
	if failure := result.Failure(); failure != "" {
		t.Error(failure)
	}
	if took := result.Clients.ResumeStage.P50; took == nil {
		t.Error("no stage stood")
	} else if *took > 1200 {
		t.Errorf("stages resumed after %.0f ms", *took)
	}
}
