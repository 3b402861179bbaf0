package sim_test

import (
	"testing"

	"trunkline/internal/lab/known"
)

func TestAQuotaBelowTheFixedWorkKeepsThePromises(t *testing.T) {
	known.Bug(t, "bug-quota-below-the-fixed-work", "in all)", func(t *testing.T) {
		runFile(t, "testdata/starved/crash-under-a-mild-quota-7101005.yaml")
		runFile(t, "testdata/starved/notice-waits-under-a-deep-quota-7100327.yaml")
	})
}
