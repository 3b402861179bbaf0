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

func (a *acceptor) keepsDormant(now mono.Time) bool {
	return now.Sub(a.roster.cutAt) < Lease && a.replica.size <= maxIdleRecords
}

// lag is how far the horizon is behind the age. A release that keeps no dormant records states none.
func (a *acceptor) lag(now mono.Time) age { return max(a.age(now), a.horizon) - a.horizon }

func horizonOf(h *header, m *message) age { return max(h.age, m.lag) - m.lag }

// forget drops the records that are past keeping, and tidies the disk.
func (a *acceptor) forget(now mono.Time) {
	var gone []Key
	clock := a.age(now)
	size, overdue := a.lastCopies.forget(clock)
	if dormancy := ageOf(maxDormancy); a.keepsDormant(now) {
		a.horizon = max(a.horizon, max(clock, dormancy)-dormancy)
	} else {
		a.horizon = max(a.horizon, clock)
	}
	for rep := range a.replica.all() {
		overdue = overdue || rep.keep < clock && rep.keep >= a.sweptAt
		// Of a mere promise nothing need be kept, and of a decided end only its bit.
		if rep.keep < a.horizon || rep.keep < clock && (a.endings.keys.has(rep.key) || rep.entry.version == 0 && !rep.entry.ended) {
			gone = append(gone, rep.key)
		} else {
			size += rep.size()
		}
	}
	for _, key := range gone {
		a.replica.remove(key)
	}
	a.endings.keys.trim()
	a.disk.tidy(size, a.endings.keys.size*blockSize, overdue || len(gone) > 0)
	a.sweptAt = clock
}
