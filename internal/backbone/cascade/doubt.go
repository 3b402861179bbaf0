package cascade

import (
	"time"

	"trunkline/internal/sys/mono"
)

// A source may end while a relay is cut off from its home. When the way is open again, that relay's
// old entry would outrun the news, and list the source where it was not. So the relay passes the
// entry on only once it has heard it again, or the news has had time to come.
const (
	// longPartition is more than a trunk takes to change hands, which must not hold any entry up.
	longPartition = 2 * time.Second
	// newsSpan is how long an entry takes to come once its home is in reach again.
	newsSpan = time.Second
)

// doubt is how long an entry's home has been out of reach since the entry was last heard.
type doubt struct {
	since mono.Time // zero while the home is in reach
	until mono.Time // zero unless the entry is being held back
}

// noteReach is told whether the entry's home is in reach, whenever routes change.
func (d *doubt) noteReach(now mono.Time, reachable bool) {
	switch {
	case !reachable && d.since == 0:
		d.since = now
	case reachable && d.since != 0:
		if now.Sub(d.since) >= longPartition {
			d.until = now.Add(newsSpan)
		}
		d.since = 0
	}
}

// holdsBack reports whether a neighbour must wait for an entry. A far region may believe in a way to
// the home that this relay knows to be cut.
func (d *directory) holdsBack(now mono.Time, e *entry, to *neighbour) bool {
	isolated := e.doubt.since != 0 && now.Sub(e.doubt.since) >= longPartition
	return e.doubt.until != 0 || isolated && to.OnTrunk() && e.home.Region != d.Mesh.Self().Region
}

// trust lets an entry that was held back go on.
func (d *directory) trust(e *entry) {
	if e.doubt.until != 0 {
		e.doubt.until = 0
		d.staleEntries.Set(e, struct{}{})
	}
}
