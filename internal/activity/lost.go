package activity

import (
	"slices"
	"time"

	"trunkline/internal/activity/board"
	"trunkline/protocol"
)

// A post waits for its author's last, which a restore may have lost. If no relay has that, a record says so, and the wait is
// over for good. Until all can answer, Node.overdue decides.

const (
	// seekAfter is how long a post waits before that is asked.
	seekAfter = time.Second
	seekEvery = 5 * time.Second
)

// seekLost takes how many members are out of reach. One alone can hide only a post that was never acknowledged.
func (r *room) seekLost(away int) {
	n := r.node
	if !r.current || n.now < r.seekAt || away > 1 {
		return
	}
	wait := []time.Duration{seekAfter, holdForOne}[away]
	upTo := n.date() - uint64(wait.Milliseconds())
	waiting := r.board.Waiting(upTo)
	if len(waiting) == 0 || slices.ContainsFunc(n.streams.Heads(r.topic), isBehind) {
		return
	}
	r.seekAt = n.now.Add(seekEvery)
	n.enqueue(n.now, &request{
		Message: new(protocol.Message), who: Who{Meeting: meetingOf(r.topic)}, due: r.seekAt, failed: func() {},
		serve: func(r *room, q *request) *refusal {
			if !r.hasAll(q) {
				return refusedBehind
			}
			if c := q.round; len(c.unheard) > 0 || len(c.away) > away || r.hasRoom(useVote) != nil {
				return nil
			}
			asked := map[protocol.ItemID]bool{}
			for _, p := range waiting {
				asked[p.ID] = true
			}
			for _, p := range r.board.Waiting(upTo) {
				if asked[p.ID] {
					r.write(q, &board.Record{At: p.At, Lost: []protocol.ItemID{p.After.ID}})
				}
			}
			return nil
		},
	})
}
