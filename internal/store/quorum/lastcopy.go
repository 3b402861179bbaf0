package quorum

import (
	"slices"

	"trunkline/internal/base/pack"
	"trunkline/internal/config/cluster"
)

// lastCopy is the promise that a member which has left would have given. Its ages are those of the relay that has it.
type lastCopy struct {
	record
	member cluster.RelayID
	// stamp is the member's boot, which is odd, or one less if its word did not count. Release 93fcb809 takes
	// such a copy for one of another boot: it keeps it and hands it on, but never goes on from it.
	stamp uint32
}

func (c *lastCopy) boot() uint32 { return c.stamp | 1 }

func (c *lastCopy) counts() bool { return c.stamp == c.boot() }

// lost reports whether the member had lost its disk, so that the copy shows only that it has been heard.
func (c *lastCopy) lost() bool { return !c.counts() && c.entry.void() }

func (c *lastCopy) message(kind kind) message {
	m := copyOf(&replica{record: c.record})
	m.kind, m.sources, m.digest = kind, []cluster.RelayID{c.member}, uint64(c.stamp)
	m.entry.value.Data = slices.Clone(m.entry.value.Data) // a tombstone may yet replace it
	return m
}

// current reports whether the layout names the process that made a copy.
func (n *Node) current(c *lastCopy) bool { return n.config.Layout.Departed[c.member] == c.boot() }

func (n *Node) currentCopies(key Key) []*lastCopy {
	held := n.lastCopies.get(key)
	if held == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(*held), func(c *lastCopy) bool { return !n.current(c) })
}

// keepLastCopy reports whether a copy is news. Those of two leaves never replace each other: an heir cannot tell which is later.
func (n *Node) keepLastCopy(last *lastCopy) bool {
	held := n.lastCopies.get(last.key)
	if held == nil {
		held = new([]*lastCopy)
		n.lastCopies.insert(last.key, held)
	}
	switch i := slices.IndexFunc(*held, func(c *lastCopy) bool { return c.member == last.member && c.stamp == last.stamp }); {
	case i < 0:
		*held = append(*held, last)
	case last.entry.newerThan(&(*held)[i].entry):
		(*held)[i] = last
	default:
		return false
	}
	return true
}

func (n *Node) allLastCopies() (all []*lastCopy) {
	for held := range n.lastCopies.all() {
		all = append(all, *held...)
	}
	return all
}

// lastCopyNotes has two for each: one with all but the value, and then one with that, unless it is empty.
func (n *Node) lastCopyNotes(snapshot bool) (notes []record) {
	copies := n.disk.lastCopies
	if snapshot {
		copies = n.allLastCopies()
	}
	for _, last := range copies {
		bare, cell := last.record, n.noteCell()
		bare.entry.value.Data, cell.Membership = nil, uint32(last.member)
		notes = append(notes, newNote(noteLastCopy, last.key, cell, bare.append(pack.Writer{}.Uint32(last.stamp))))
		if value := last.entry.value.Data; len(value) > 0 {
			notes = append(notes, newNote(noteLastValue, last.key, cell, value))
		}
	}
	return notes
}

func (n *Node) loadLastCopy(note *record, r *pack.Reader) {
	if note.entry.value.Rank == noteLastCopy {
		n.lastLoaded = &lastCopy{member: cluster.RelayID(note.cell.Membership), stamp: r.Uint32(), record: readRecord(r)}
		n.keepLastCopy(n.lastLoaded)
	} else if n.lastLoaded != nil {
		n.lastLoaded.entry.value.Data = slices.Clone(r.Rest())
	}
}

// forgetLastCopies returns the size of those that it keeps, and whether it has dropped any.
func (n *Node) forgetLastCopies(clock age) (size int, dropped bool) {
	for _, last := range n.allLastCopies() {
		if last.keep >= clock {
			size += 2 * last.size()
			continue
		}
		held := n.lastCopies.get(last.key)
		*held, dropped = slices.DeleteFunc(*held, func(c *lastCopy) bool { return c == last }), true
		if len(*held) == 0 {
			n.lastCopies.remove(last.key)
		}
	}
	return size, dropped
}
