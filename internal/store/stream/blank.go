package stream

// Blank lets a function overwrite bytes of each record of a topic, in this node's copy and then on its disk. It reports whether any was changed.
// Another node may then fetch a record of which any part is as it was before.
func (n *Node) Blank(name string, blank func(record []byte) (changed bool)) (changed bool) {
	for id := range n.streamsOf(name) {
		for _, record := range n.Read(id, 0) {
			changed = blank(record) || changed
		}
	}
	if changed {
		n.disk.trims++
		n.disk.due = true
	}
	return changed
}
