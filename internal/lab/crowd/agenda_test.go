package crowd

import (
	"math/rand/v2"
	"slices"
	"testing"

	"trunkline/internal/sys/mono"
)

func TestTheAgendaAlwaysKnowsWhoIsFirst(t *testing.T) {
	var a agenda
	var due []mono.Time
	random := rand.New(rand.NewPCG(1, 2))
	for step := range 20_000 {
		if step%200 == 0 {
			a.add()
			due = append(due, mono.Never)
		}
		member := int32(random.IntN(len(due)))
		if step%2 == 0 {
			member = a.next()
		}
		due[member] = mono.Time(step + random.IntN(300))
		if a.move(member, due[member]); a.first() != slices.Min(due) || due[a.next()] != a.first() {
			t.Fatalf("step %d: member %d is first at %d, but the soonest is %d", step, a.next(), a.first(), slices.Min(due))
		}
	}
}
