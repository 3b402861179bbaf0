package quorum

import "trunkline/internal/sys/mono"

// A resume that waits out a long cut finds nothing, whether its session had left or has only run out since. So a member
// remembers, in memory alone, the random keys of the last tombstones that it has forgotten.

// maxLeft is how many it remembers at least, and half of how many at most.
const maxLeft = 25000

type left struct{ newer, older map[Key]bool }

func (l *left) note(rep *replica) {
	if e := &rep.entry; !e.ended || e.void() || e.forwards() || rep.doubt != nil {
		return
	}
	if l.newer == nil || len(l.newer) == maxLeft {
		l.newer, l.older = map[Key]bool{}, l.newer
	}
	l.newer[rep.key] = true
}

// lookUp returns a key's replica, or nil. A key that has left gets a tombstone again, older than any write that another member has.
func (n *Node) lookUp(now mono.Time, key Key, cell Cell) *replica {
	if rep := n.replica.get(key); rep != nil || !n.left.newer[key] && !n.left.older[key] {
		return rep
	}
	return n.storeIn(now, nil, &record{key: key, cell: cell, keep: n.age(now) + ageOf(Retention), entry: entry{version: 1, ended: true}})
}
