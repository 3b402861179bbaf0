package cascade

import (
	"testing"

	"trunkline/internal/base/units"
)

func TestOnlyASmallChangeOfRatesIsDrift(t *testing.T) {
	with := func(high units.Rate, speakerAt uint64) (l listing) {
		l.Rates[0], l.Rates[2], l.speakerAt = 150*units.Kbps, high, speakerAt
		return l
	}
	for next, want := range map[listing]bool{
		with(1200*units.Kbps, 0): true, with(800*units.Kbps, 0): true,
		with(2*units.Mbps, 0): false, with(0, 0): false, with(units.Mbps, 1): false,
	} {
		if got := with(units.Mbps, 0).driftsTo(next); got != want {
			t.Errorf("to %+v: %v", next, got)
		}
	}
}
