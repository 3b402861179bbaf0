package sim_test

import (
	"testing"

	"trunkline/internal/lab/known"
	"trunkline/internal/lab/scenario"
)

func TestAPolicerThatBeginsWithSavedTokensCostsNoBasePackets(t *testing.T) {
	known.Bug(t, "bug-policer-begins-unseen", "base packets overflowed", func(t *testing.T) {
		for seed := range uint64(4) {
			s, err := scenario.Load("testdata/policer-begins-unseen.yaml")
			if err != nil {
				t.Fatal(err)
			}
			s.Seed = seed
			if failure := run(s).Failure(); failure != "" {
				t.Errorf("seed %d: %s", seed, failure)
			}
		}
	})
}
