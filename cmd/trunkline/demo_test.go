package main

import (
	"io"
	"testing"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/report"
)

func TestADemoOnABusyMachineSucceedsOnlyIfItKeptItsPromises(t *testing.T) {
	for _, c := range []struct {
		packets  audit.Tally
		succeeds bool
	}{{audit.Tally{Checked: 9}, true}, {audit.Tally{Checked: 9, Violations: 1}, false}, {audit.Tally{}, false}} {
		result := &report.Report{Promises: audit.NewPromises()}
		result.Promises[audit.OrderedOnce] = &c.packets
		result.Void("the shaper lagged")
		if err := concludeDemo(result, io.Discard); (err == nil) != c.succeeds {
			t.Errorf("with packets %+v: %v", c.packets, err)
		}
	}
}
