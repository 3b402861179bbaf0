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

// checkNothingLeft waits a lease longer for the sessions of a cell with no majority, while a region has none. A leave that cannot be
// saved is tried for that long, since its session could otherwise resume when the cell is back.
func (w *world) checkNothingLeft() {
	w.result.Promises[NothingLeft].Checked++
	began := w.now
	check := func(limit time.Duration, inOutage bool) bool {
		w.await(limit, time.Second, func() bool { return w.leftovers(inOutage) == "" })
		left := w.leftovers(inOutage)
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
func (w *world) leftovers(inOutage bool) string {
	for _, h := range w.hosts {
		if !h.running() {
			continue
		}
		census := h.process.cascade.Census()
		held := len(slices.DeleteFunc(h.process.sessions.HeldCells(), func(cell quorum.Cell) bool { return inOutage && w.cannotSave(cell) }))
		if census.Meetings+census.Sources+census.Branches+census.Packets+held > 0 {
			return fmt.Sprintf("%s has %+v and holds %d sessions", h.Name, census, held)
		}
	}
	return ""
}

// cannotSave reports whether at most half of a cell runs.
func (w *world) cannotSave(cell quorum.Cell) bool {
	running := 0
	for _, h := range w.hosts {
		if h.running() && slices.Contains(cell.Members(), h.ID) {
			running++
		}
	}
	return 2*running <= len(cell.Members())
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
