package mesh

import (
	"slices"
	"time"

	"trunkline/internal/backbone/link"
	"trunkline/internal/sys/mono"
)

// A far gateway that misses the close of its link goes on sending, beside the next link. The packets of
// one close can all fall in one burst of loss, so it is repeated after firstRepeat, and at doubled waits up to lastRepeat.
const firstRepeat, lastRepeat = 4 * time.Millisecond, 16 * time.Millisecond

// farewell is a link that has ended, and whose close is still being repeated.
type farewell struct {
	link *link.Link
	wait time.Duration
	due  mono.Time
}

// repeatCloses sends those that are due, and returns when the next is.
func (lk *linker) repeatCloses(now mono.Time) mono.Time {
	for i := range lk.farewells {
		if f := &lk.farewells[i]; now >= f.due {
			f.link.Close(now)
			f.wait *= 2
			f.due = now.Add(f.wait)
		}
	}
	lk.farewells = slices.DeleteFunc(lk.farewells, func(f farewell) bool { return f.wait > lastRepeat })
	next := mono.Never
	for _, f := range lk.farewells {
		next = min(next, f.due)
	}
	return next
}
