package agenda

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"trunkline/internal/sys/mono"
)

func TestAgendaAgreesWithAStableSort(t *testing.T) {
	type entry struct {
		at     mono.Time
		serial int
	}
	random := rand.New(rand.NewPCG(1, 1))
	var agenda Agenda[entry]
	var sorted []entry
	for serial := 0; serial < 2000 || len(sorted) > 0; serial++ {
		if len(sorted) == 0 || serial < 2000 && random.IntN(3) > 0 {
			fresh := entry{mono.Time(random.IntN(50)), serial}
			agenda.Add(fresh.at, fresh)
			sorted = append(sorted, fresh)
			slices.SortStableFunc(sorted, func(a, b entry) int { return cmp.Compare(a.at, b.at) })
			continue
		}
		if at, got := agenda.Next(), agenda.Take(); at != got.at || got != sorted[0] {
			t.Fatalf("took %v at %v, want %v", got, at, sorted[0])
		}
		sorted = sorted[1:]
	}
	if agenda.Next() != mono.Never {
		t.Error("something is due in an empty agenda")
	}
}
