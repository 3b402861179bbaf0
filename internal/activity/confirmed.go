package activity

import (
	"maps"
	"slices"

	"trunkline/internal/store/stream"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A relay with no board confirms a closing or new rules without fetching them. A board that it makes later catches up only with
// its own region, which may lag. So that board first waits for the record, if any relay in reach has it.

// unfetched is such a record.
type unfetched struct {
	stream.Head
	confirmedAt mono.Time
}

// hasConfirmed reports whether the board has all of them. If not, it has the room look for them.
func (r *room) hasConfirmed() bool {
	n := r.node
	for _, u := range n.unfetched[r.topic] {
		if !n.holds(u.Head) {
			r.verifies = n.now >= r.verifyBy
			return false
		}
		r.fold(u.ID, false)
	}
	delete(n.unfetched, r.topic)
	return true
}

// verify fetches what all relays in reach hold. A record that is still missing then is lost, or beyond a cut.
func (r *room) verify() {
	n := r.node
	r.verifies, r.verifyBy = false, n.now.Add(2*roundWait)
	n.enqueue(n.now, &request{
		Message: new(protocol.Message), who: Who{Meeting: meetingOf(r.topic)}, due: r.verifyBy, failed: func() {},
		serve: func(r *room, q *request) *refusal {
			if !r.hasAll(q) {
				return refusedBehind
			}
			if !slices.ContainsFunc(n.unfetched[r.topic], func(u unfetched) bool { return slices.Contains(q.round.unheard, u.Relay) }) {
				delete(n.unfetched, r.topic)
			}
			return nil
		},
	})
}

func (n *Node) forgetUnfetched() {
	maps.DeleteFunc(n.unfetched, func(_ string, all []unfetched) bool { return n.now.Sub(all[len(all)-1].confirmedAt) > holdOverTrunks })
}
