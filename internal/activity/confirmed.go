package activity

import (
	"maps"
	"slices"

	"trunkline/internal/config/cluster"
	"trunkline/internal/store/stream"
	"trunkline/internal/sys/mono"
)

// A relay with no board confirms a closing or new rules without fetching them. A board that it makes later catches up only with
// its own region, which may lag. So that board first waits for the record, or briefly if its writer is out of reach.

// unfetched is such a record.
type unfetched struct {
	stream.Head
	confirmedAt mono.Time
}

// hasConfirmed reports whether the board has all of them that it waits for.
func (r *room) hasConfirmed() bool {
	n := r.node
	for _, u := range n.unfetched[r.topic] {
		wait := holdOnLAN
		if slices.ContainsFunc(n.reachable, func(relay cluster.Relay) bool { return relay.ID == u.Relay }) {
			wait = holdOverTrunks
		}
		if n.holds(u.Head) {
			r.fold(u.ID, false)
		} else if n.now.Sub(u.confirmedAt) < wait && n.streams.Fullness(r.topic) < 1 {
			return false
		}
	}
	delete(n.unfetched, r.topic)
	return true
}

func (n *Node) forgetUnfetched() {
	maps.DeleteFunc(n.unfetched, func(_ string, all []unfetched) bool { return n.now.Sub(all[len(all)-1].confirmedAt) > holdOverTrunks })
}
