package activity

import (
	"slices"

	"trunkline/protocol"
)

// Stored records may have posts that were carried: copied, under the same id, from a meeting to the next.
// A copy is Born in the earlier generation, by which its id and its voters go.

// withoutCarried leaves out the items that the next meeting has. It reports false until it can tell.
func (r *room) withoutCarried(items []protocol.Item) (left []protocol.Item, known bool) {
	own := meetingOf(r.topic)
	generations := r.node.Generations(own.Name)
	i := slices.IndexFunc(generations, func(generation uint64) bool { return generation > own.Generation })
	if i < 0 || len(items) == 0 {
		return items, true
	}
	next := r.node.room(r.node.now, Meeting{own.Name, generations[i]}.topic())
	if !next.current {
		return nil, false
	}
	return slices.DeleteFunc(items, func(item protocol.Item) bool {
		_, _, found := next.board.Find(item.ID)
		return found
	}), true
}
