package feedback

import (
	"testing"

	"trunkline/internal/sys/mono"
)

// A probe takes thousands of numbers, and a resend on the slot's own stream repeats one from before it.
func TestOldResendsDoNotReportWhatCameBetweenThemAsMissing(t *testing.T) {
	missed := 0
	a := Arrivals{Missed: func(uint16) { missed++ }}
	for _, batch := range [][]uint16{{6000}, {100, 170}, {6001}} {
		for _, seq := range batch {
			a.Record(seq, mono.Time(1e9))
		}
		for a.Pending() {
			a.Append(nil, 1, 2)
		}
	}
	if missed != 0 {
		t.Errorf("%d numbers were reported missing", missed)
	}
}
