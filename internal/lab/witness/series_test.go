package witness

import (
	"slices"
	"testing"
	"time"

	"trunkline/internal/sys/mono"
)

func TestFreezesAreSpreadOverTheirSeconds(t *testing.T) {
	const start, quarter = mono.Time(time.Minute), mono.Time(time.Second / 4)
	var some, others BySecond
	some.add(0, quarter, start)
	some.add(start, start-quarter, start+quarter)
	others.add(start, start+2*quarter, start+9*quarter)
	if some.merge(others); !slices.Equal(some, BySecond{0.75, 1, 0.25}) {
		t.Errorf("got %v", some)
	}
}
