package sim_test

import (
	"encoding/json"
	"testing"

	"trunkline/internal/lab/scenario"
)

func TestThoseWhoLeaveADrainingRelayKeepTheirPictures(t *testing.T) {
	const target = 300 // ms
	s, err := scenario.Load("../../scenarios/faults/rolling-restart.yaml")
	if err != nil {
		t.Fatal(err)
	}
	s.ScaleAudience(0.4)
	result := run(s)
	if failure := result.Failure(); failure != "" {
		t.Error(failure)
	}
	if gaps := result.Clients.DrainGapDisplaced; gaps.Count < 100 || gaps.P99 == nil || *gaps.P99 > target {
		text, _ := json.Marshal(gaps)
		t.Errorf("gaps in ms: %s", text)
	}
}
