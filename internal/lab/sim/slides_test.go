package sim_test

import (
	"testing"

	"trunkline/internal/lab/scenario"
)

// A keyframe of 200 kB takes 1.7 s on these viewers' lines. A second try would break resume_3s.
func TestALargeKeyframeReachesNewcomersOnSlowLines(t *testing.T) {
	t.Parallel()
	s, err := scenario.Load("testdata/slides.yaml")
	if err != nil {
		t.Fatal(err)
	}
	if failure := run(s).Failure(); failure != "" {
		t.Error(failure)
	}
}
