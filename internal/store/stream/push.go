package stream

import (
	"slices"

	"trunkline/internal/base/cluster"
)

const (
	// maxPush fits a datagram beside the longest id. More is left to be asked for.
	maxPush = payload - MaxTopic - 2*spanCost
	// pushWindow bounds what is pushed beyond the end that a relay has reported. It may have stopped following.
	pushWindow = 16 << 10
)

// copyAt is how far another relay holds a stream, and how far it has been told of it.
type copyAt struct {
	relay       cluster.RelayID
	end, pushed Cursor
}

func (r *localCopy) copyOn(relay cluster.RelayID) *copyAt {
	if i := slices.IndexFunc(r.copies, func(c copyAt) bool { return c.relay == relay }); i >= 0 {
		return &r.copies[i]
	}
	return nil
}

func (n *Node) pushes() bool { return n.config.Push && n.place.first == n.config.Self }

func (n *Node) noteCopy(r *localCopy, relay cluster.RelayID, first, end Cursor) {
	if c := r.copyOn(relay); c != nil {
		c.end, c.pushed = max(c.end, end), max(c.pushed, end)
	} else if n.pushes() && end > first {
		r.copies = append(r.copies, copyAt{relay, end, end})
	}
}

// unpushed is the last bytes of a stream that are to go along with its head. Beyond a trunk is always a replica.
func (n *Node) unpushed(r *localCopy, to cluster.RelayID) []byte {
	c := r.copyOn(to)
	if c == nil && !n.place.inRegion(to) {
		c = new(copyAt)
	}
	if c == nil || !n.pushes() {
		return nil
	}
	from := max(c.pushed, r.first)
	if from >= r.end || r.end-from > maxPush || r.end-max(c.end, r.first) > pushWindow {
		return nil
	}
	return r.between(from, r.end)
}

// takeBytes takes some that nobody has asked for, and that end at a cursor.
func (n *Node) takeBytes(r *localCopy, end Cursor, last []byte) {
	if len(last) > 0 && end > r.top() && end < r.top()+maxAhead && !n.full(r) {
		n.insert(r, end-Cursor(len(last)), last)
	}
}
