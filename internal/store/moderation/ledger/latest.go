package ledger

import (
	"slices"

	"trunkline/internal/sys/mono"
)

// LatestDate is that of the fastest clock which is not plainly wrong. Relays agree on it better than on their own.
// Delay makes no clock seem faster, so it is a relay's own while all are right.
func (n *Node) LatestDate(now mono.Time) Date {
	_, median := n.Medians(now)
	limit, latest := median+widestSplit, median
	if own := n.config.Date(now); own <= limit {
		latest = max(latest, own)
	}
	if within, _ := slices.BinarySearch(n.clocks.leasts, offsetOf(limit, now)); within > 0 {
		latest = max(latest, n.clocks.leasts[within-1].dateAt(now))
	}
	return latest
}
