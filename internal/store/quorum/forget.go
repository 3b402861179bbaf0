package quorum

import (
	"time"

	"trunkline/internal/sys/mono"
)

// A record whose lease has run out may belong to a client beyond a cut. So while any relay is out of reach, and for a
// Lease more, such records lie dormant and are not forgotten. Members need not agree on that. Each states its horizon:
// it has forgotten no write that was to be kept until then or later. From those a claim can tell whether a dormant
// record is the last one written.

// maxDormancy is how far the horizon can fall behind the age.
const maxDormancy = 24 * time.Hour

func (n *Node) keepsDormant(now mono.Time) bool {
	return now.Sub(n.cutAt) < Lease && n.replica.size <= maxIdleRecords
}

// lag is how far the horizon is behind the age. A release that keeps no dormant records states none.
func (n *Node) lag(now mono.Time) age { return max(n.age(now), n.horizon) - n.horizon }

func horizonOf(h *header, m *message) age { return max(h.age, m.lag) - m.lag }

// forget drops the records that are past keeping, and tidies the disk.
func (n *Node) forget(now mono.Time) {
	var gone []Key
	clock := n.age(now)
	size, overdue := n.forgetLastCopies(clock)
	if dormancy := ageOf(maxDormancy); n.keepsDormant(now) {
		n.horizon = max(n.horizon, max(clock, dormancy)-dormancy)
	} else {
		n.horizon = max(n.horizon, clock)
	}
	for rep := range n.replica.all() {
		overdue = overdue || rep.keep < clock && rep.keep >= n.sweptAt
		// Of a mere promise nothing need be kept, and of a decided end only its bit.
		if rep.keep < n.horizon || rep.keep < clock && (n.ended.has(rep.key) || rep.entry.version == 0 && !rep.entry.ended) {
			gone = append(gone, rep.key)
		} else {
			size += rep.size()
		}
	}
	for _, key := range gone {
		n.replica.remove(key)
	}
	n.ended.trim()
	n.disk.tidy(size, n.ended.size*blockSize, overdue || len(gone) > 0)
	n.sweptAt = clock
}
