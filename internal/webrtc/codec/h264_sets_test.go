package codec

import (
	"strings"
	"testing"
)

func TestAnOffersEndlessListOfParameterSetsIsNotReadToItsEnd(t *testing.T) {
	list := "Z0LgH4A=" + strings.Repeat(",aM48gA==", 25_000)
	var sets ParameterSets
	if allocations := testing.AllocsPerRun(1, func() { sets.LearnFromSDP(list) }); allocations > 1000 || !sets.Complete() {
		t.Errorf("%v allocations; complete: %t", allocations, sets.Complete())
	}
}
