package sim

import (
	"fmt"
	"slices"
	"time"

	"trunkline/internal/store/quorum"
)

// emptyLimit is how long relays may hold anything of meetings that are over. It covers the
// life of a directory entry, after a client's last try to leave.
const emptyLimit = 35 * time.Second

// checkNothingLeft waits a lease longer for sessions, but only while a region has no majority. A leave that cannot be
// saved is tried for that long, since its session could otherwise resume when the cell is back.
func (w *world) checkNothingLeft() {
	w.result.Promises[NothingLeft].Checked++
	began := w.now
	check := func(limit time.Duration, mayHoldSessions bool) bool {
		w.await(limit, time.Second, func() bool { return w.leftovers(mayHoldSessions) == "" })
		left := w.leftovers(mayHoldSessions)
		if left != "" {
			w.violate(NothingLeft, "%v after everybody left, %s", w.now.Sub(began), left)
		}
		return left == ""
	}
	if check(emptyLimit, w.majorityIsDown()) {
		check(quorum.Lease, false)
	}
}

// leftovers names a running relay that holds something of a meeting, or is empty.
func (w *world) leftovers(mayHoldSessions bool) string {
	for _, h := range w.hosts {
		if !h.running() {
			continue
		}
		census := h.process.cascade.Census()
		held, _ := h.process.sessions.Size()
		if census.Meetings+census.Sources+census.Branches+census.Packets > 0 || held > 0 && !mayHoldSessions {
			return fmt.Sprintf("%s has %+v and holds %d sessions", h.Name, census, held)
		}
	}
	return ""
}

// majorityIsDown reports whether at most half of some region's relays run.
func (w *world) majorityIsDown() bool {
	leads := make([]int, len(w.layout.Regions))
	for _, h := range w.hosts {
		if h.running() {
			leads[h.Region]++
		} else {
			leads[h.Region]--
		}
	}
	return slices.Min(leads) <= 0
}
