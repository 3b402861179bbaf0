package stream

// To be level with the relays in reach proves nothing if all of them are new to their place, and those that hold the
// cluster's history are away. A replica that catches up then is partial. It serves what it has, and says so.

// withPartial ends heads, or a frame, with that. Earlier releases take the byte for a stream that is cut short, and skip it.
func withPartial(streams []byte, partial bool) []byte {
	if partial {
		return append(streams, 0)
	}
	return streams
}

// SetUnreached says to how many of the cluster's members no path leads. Call it before SetNeighbours.
func (n *Node) SetUnreached(count int) { n.place.unreached = count }

// Partial reports whether no relay in reach had the cluster's history when a followed topic last became Current.
func (n *Node) Partial(name string) bool { return n.follows[name].partial }

// reachesHistory reports whether this node or a peer has it, or too few relays are away to have Committed anything.
func (n *Node) reachesHistory() bool {
	away := n.place.unreached
	for _, p := range n.peers.All() {
		if p.silent {
			away++
		} else if p.whole && !p.partial {
			return true
		}
	}
	return n.hasHistory || n.place.first == n.config.Self && away < replicas/2+1
}

// setHistory has the disk remember it, since no peer can vouch after all have restarted.
func (n *Node) setHistory(has bool) {
	n.disk.due = n.disk.due || has != n.hasHistory
	n.hasHistory = has
}
