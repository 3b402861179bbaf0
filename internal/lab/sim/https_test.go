package sim_test

import (
	"testing"

	"trunkline/internal/lab/scenario"
)

func TestViewersOnHTTPSKeepThePromises(t *testing.T) {
	t.Parallel()
	s, err := scenario.Load("../../../scenarios/https.yaml")
	if err != nil {
		t.Fatal(err)
	}
	result := run(s)
	if failure := result.Failure(); failure != "" {
		t.Error(failure)
	}
	for _, view := range result.Clients.Views {
		if delay := view.StageDelay.P99; view.Name == "main/office" && *delay > 100 || view.Name == "main/home" && *delay > 600 {
			t.Errorf("the stage of %s is %.0f ms late at the 99th percentile", view.Name, *delay)
		}
	}
}
