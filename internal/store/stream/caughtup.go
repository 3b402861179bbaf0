package stream

import "maps"

// CaughtUp reports whether the node has heard its peers and, if it is a replica, has synced what each had when it
// first listed its streams. What is written later does not count, so a busy cluster catches up too.
func (n *Node) CaughtUp() bool {
	nearIsWhole := false
	for _, p := range n.peers.All() {
		nearIsWhole = nearIsWhole || p.local && p.whole
	}
	for _, p := range n.peers.All() {
		if mayLag := n.config.Bulky && !p.local && nearIsWhole; n.place.keeps && !p.silent && !mayLag && n.owes(p) {
			return false
		}
	}
	return n.heardAll() && (n.place.first == n.config.Self || n.regionIsWhole())
}

// noteListed begins to catch up with a peer.
func (n *Node) noteListed(p *peer) {
	p.listed = map[*localCopy]Cursor{}
	for _, r := range n.streams {
		p.listed[r] = r.end
		for _, o := range r.offers {
			if o.peer == p {
				p.listed[r] = max(r.end, o.end)
			}
		}
	}
	n.owes(p)
}

// owes reports whether something that a peer has listed can still be had, and is not synced. It forgets the rest.
func (n *Node) owes(p *peer) bool {
	maps.DeleteFunc(p.listed, func(r *localCopy, end Cursor) bool {
		if n.full(r) {
			end = min(end, r.end)
		}
		return !n.place.keeps || max(r.synced, r.first) >= min(end, max(r.end, r.offered()))
	})
	return len(p.listed) > 0
}
