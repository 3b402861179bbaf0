package mesh

import (
	"time"

	"trunkline/internal/sys/mono"
)

// rivalSpan is how long the lesser parts of two regions take to link up, and then to lose their clients.
const rivalSpan = 3 * time.Second

// MayHaveRival reports whether a second link, which this one cannot see, may be using its trunk.
// That takes relays out of reach at both ends: they may be cut off together, and not dead.
func (p *Peer) MayHaveRival(now mono.Time) bool {
	m := p.mesh
	return now.Sub(m.partSince) < rivalSpan && m.part != m.roster.whole(m.self.Region) && p.theirs.part != m.roster.whole(p.Region)
}
