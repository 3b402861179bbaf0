package quorum

import (
	"time"

	"trunkline/internal/sys/mono"
)

// A change of speaker has every holder write at once, and a majority's disks are all that an acknowledgement
// needs. So a write goes first to a bare majority: this relay and the next members that are prompt. That is the same
// few for all of a relay's holders, which fills their packets and commits. The others get it if those are late,
// and else get a later one before their lease is old.

// slowSpan is how long a member is passed over after it has been late with a write.
const slowSpan = time.Second

// spared gives a bit for each member that need not be sent a holder's write yet, and when that ends. A cell of
// three spares nobody: after two crashes its last member's copy is what a resume plays.
func (pr *proposer) spared(now mono.Time, h *Holder) (members uint8, until mono.Time) {
	if h.cell.size <= minCell || !h.established || h.claim != nil || h.entry.ended || len(h.operations) == 0 {
		return 0, 0
	}
	var chosen uint8
	needed, stale := pr.votesNeeded(&h.cell), pr.tickets.at(now.Add(-renewAfter))
	if h.cell.has(pr.config.Self) {
		needed--
	}
	for i, member := range h.cell.Members() {
		switch p := pr.peers.get(now, member); {
		case member == pr.config.Self:
		case needed > 0 && now >= p.slowUntil:
			needed, chosen, until = needed-1, chosen|1<<i, max(until, h.round.waitsSince.Add(sendInterval+p.timeout(0)))
		case h.round.votes[i].sent > stale:
			members |= 1 << i
		}
	}
	if needed == 0 && now < until {
		return members, until
	}
	for i, member := range h.cell.Members() {
		if needed == 0 && chosen&(1<<i) != 0 && pr.tickets.timeOf(h.round.votes[i].answered) < h.round.waitsSince {
			pr.peers.get(now, member).slowUntil = now.Add(slowSpan)
		}
	}
	return 0, 0
}
