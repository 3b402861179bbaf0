package ledger

import (
	"strconv"

	"trunkline/internal/base/pack"
	"trunkline/internal/sys/mono"
)

// A voter of the log of decisions holds every partition, and saves with them how much of that log they have.

// Mark says that a table has all of a log's rulings up to a serial number, or later ones on their questions.
type Mark struct{ Log, Serial uint64 }

// marked is the meeting of a Mark on disk. Earlier releases skip it, as the value of a ruling that does not precede it.
const marked = "\x00mark"

func (m Mark) append(w pack.Writer) pack.Writer {
	if m == (Mark{}) {
		return w
	}
	return (&Ruling{Question: Question{Meeting: marked, Participant: strconv.FormatUint(m.Log, 16), Topic: Ended}, Yes: true, At: Date(m.Serial)}).append(w)
}

// KeepAll has the relay hold every partition, or hand over those that it is no replica of.
func (n *Node) KeepAll(all bool) {
	if !all {
		n.mark, n.disk.savingMark, n.disk.savedMark = Mark{}, Mark{}, Mark{}
	}
	n.keepsAll = all
	if all && n.held != allPartitions {
		n.held = allPartitions
		n.Reload(n.config.Layout)
		n.rewrite() // it may have some only in memory
	}
}

// HasAll reports whether the relay has caught up on every partition.
func (n *Node) HasAll() bool { return n.current == allPartitions }

// Mark is the table's.
func (n *Node) Mark() Mark { return n.mark }

// SavedMark is the disk's.
func (n *Node) SavedMark() Mark { return n.disk.savedMark }

// SetMark is saved with all that has been learnt by now. The relay must keep all.
func (n *Node) SetMark(m Mark) {
	if m != n.mark {
		n.mark, n.disk.unsaved = m, m.append(n.disk.unsaved)
	}
}

// Learn takes rulings that need no push from here.
func (n *Node) Learn(now mono.Time, rulings []Ruling) {
	n.table.now = now
	for _, ruling := range rulings {
		if !n.held.has(partitionOf(ruling.Meeting)) {
			n.follow(now, ruling.Meeting)
		}
		n.learn(ruling)
	}
}
