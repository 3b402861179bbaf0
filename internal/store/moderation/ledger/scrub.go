package ledger

// scrub has the log rewritten if it holds a meeting, so that the disk forgets what has been emptied.
func (n *Node) scrub(meeting string) {
	if n.held.has(partitionOf(meeting)) || n.leaving {
		n.disk.stale = true
		n.rewrite()
	}
}

// makeRoom discards a log that has emptied parts, since its replacement needs room beside it. Enough others must have shown,
// since this disk began to fail, that theirs have the same. A disk that fails shows that to nobody.
func (n *Node) makeRoom() {
	d := &n.disk
	if d.failure == nil || !d.stale || n.config.Discard == nil || len(n.lodged) > 0 || n.leaving {
		return
	}
	for partition := range n.held.all() {
		copies := 0
		for _, taken := range n.taken {
			copies += count(taken.has(partition))
		}
		if copies < max(leastDisks, len(n.replicas[partition].Members())/2+1) {
			return
		}
	}
	d.stale, d.savedMark = !n.config.Discard(d.failure), Mark{}
}
