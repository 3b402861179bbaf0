package mesh

import (
	"slices"
	"time"

	"trunkline/internal/backbone/link"
	"trunkline/internal/sys/mono"
)

// A long lease bears with one end's waits for a core. When all neighbours fall silent together on a relay that is itself
// running, the likelier cause is a partition. It then sends its clients away as soon as short leases would have it, and keeps its links.

// deafAfter is when a relay with short leases says that it is cut off.
const deafAfter = link.Lease + strandedAfter

// silence follows how long a relay has listened and heard nobody.
type silence struct {
	heard   mono.Time // on any link
	several bool      // another relay was heard shortly before that
	ranFrom mono.Time // the end of the last long gap between turns
	// deaf holds until anybody is heard, or the links have ended and judgeStanding has had its say.
	deaf bool
}

// follow is told the time since the last turn.
func (s *silence) follow(now mono.Time, gap time.Duration, peers []*Peer) {
	if gap >= stopGap {
		s.ranFrom = now
	}
	var latest *Peer
	for _, p := range peers {
		if heard := p.Link.LastHeard(); heard > s.heard {
			s.heard, latest = heard, p
		}
	}
	switch {
	case latest != nil:
		s.deaf = false
		s.several = slices.ContainsFunc(peers, func(p *Peer) bool {
			return p.ID != latest.ID && s.heard.Sub(p.Link.LastHeard()) < link.Lease
		})
	case now.Sub(s.heard) > link.HaltingLease+strandedBy:
		s.deaf = false
	case s.several && now.Sub(max(s.heard, s.ranFrom)) >= deafAfter:
		s.deaf = s.deaf || slices.ContainsFunc(peers, func(p *Peer) bool { return p.Link.LastHeard() != 0 && p.Link.Alive(now) })
	}
}
