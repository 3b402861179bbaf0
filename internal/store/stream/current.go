package stream

import (
	"maps"

	"trunkline/internal/sys/mono"
)

// follower is a topic that the node has been told to Follow.
type follower struct{ aimed, current, partial bool }

// Current reports whether the node has fetched all that its peers had of a topic when it began to follow that.
// A relay that starts may have an old or empty disk, so it must not answer from a topic before.
func (n *Node) Current(name string) bool {
	f := n.follows[name]
	if f != nil && f.current && f.partial && n.reachesHistory() {
		f.aimed, f.current = false, false
	}
	if f == nil || f.current || !n.informed || !n.hearsOfAll() || n.doubts() {
		return f != nil && f.current
	}
	f.current = true
	for _, r := range n.streamsOf(name) {
		if !f.aimed {
			r.target = r.offered()
		}
		f.current = f.current && !n.short(r)
	}
	f.aimed = true
	if f.current {
		f.partial = !n.reachesHistory()
	}
	return f.current
}

// doubt is what a peer must say again before the node believes that it has its news.
type doubt struct {
	since         mono.Time
	boot, version uint64
}

// Doubt says that the node has stood still. No topic is Current until it has caught up again.
// Heads that have waited meanwhile prove nothing, so it asks from one version earlier, which only the answers start from.
func (n *Node) Doubt(now mono.Time) {
	for _, f := range n.follows {
		f.aimed, f.current = false, false
	}
	n.doubted = map[*peer]doubt{}
	for _, p := range n.peers.All() {
		if !p.silent {
			n.doubted[p] = doubt{now, p.boot, p.version}
			p.version, p.heardAt, p.pollAt = max(p.version, 1)-1, now, now
		}
	}
}

func (n *Node) doubts() bool {
	maps.DeleteFunc(n.doubted, func(p *peer, d doubt) bool {
		return p.silent || n.peers.Get(p.id) != p || p.boot != d.boot || p.heardAt > d.since && p.version >= d.version
	})
	return len(n.doubted) > 0
}

// Keeps reports whether the node is a replica, and has caught up.
func (n *Node) Keeps() bool { return n.place.keeps && n.whole }

// short reports whether a copy has yet to reach its target, and can.
func (n *Node) short(r *localCopy) bool { return r.end < min(r.target, r.offered()) && !n.full(r) }

func (n *Node) heardAll() bool {
	for _, p := range n.peers.All() {
		if !p.told && !p.silent {
			return false
		}
	}
	return n.place.layout != nil
}

// hearsOfAll reports whether the peers offer every stream. A first replica hears of other regions' streams itself,
// unless it is first only because it is alone.
// The rest need a replica that has them, since all replicas may be new, or have lost their disks.
func (n *Node) hearsOfAll() bool {
	return n.heardAll() && (n.place.first == n.config.Self && len(n.place.savers)+1 >= n.place.quorum || n.regionIsWhole())
}

// catchUp notes how far the node has come since its start, or since it or all its peers became replicas.
func (n *Node) catchUp() {
	if n.whole && !n.hasHistory && n.reachesHistory() {
		n.informed, n.whole = false, false
	}
	informed := n.whole || n.hearsOfAll()
	for e := n.changes.Front(); informed && !n.informed && e != nil; e = e.Next() {
		copyIn(e).target = copyIn(e).offered()
	}
	n.informed = informed
	if n.whole || !n.informed || !n.place.keeps {
		return
	}
	for _, r := range n.streams {
		if n.short(r) {
			return
		}
	}
	n.whole = true
	n.setHistory(n.reachesHistory())
	for _, s := range n.subscribers.All() {
		s.owed, s.nextAt = true, 0
	}
}
