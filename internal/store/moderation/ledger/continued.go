package ledger

import "strconv"

// A meeting can be ended on both sides of a cut. The later ending raises the generation too, and voids by its date as any does.
// But it does not end a next meeting that began in knowledge of the earlier. A ruling on Continued says so, and both
// generations are then that meeting's. Every relay that sees the two endings works out the same one.

// repeats reports whether an ending was meant for a meeting that an earlier one had ended.
func (r *Ruling) repeats(earlier *Ruling) bool {
	if earlier.At == 0 || r.At <= earlier.At || max(r.Stamp.Known, uint64(r.Stamp.Over)) > max(earlier.Stamp.Known, FirstGeneration) {
		return false
	}
	return r.Stamp.IfSeen || r.Stamp.Entry.endedBy(uint64(earlier.At), earlier.At)
}

// compareEndings is called before an ending is learnt, so that nobody is closed by one that repeats another.
func (n *Node) compareEndings(later Ruling) {
	earlier, first := n.Lookup(later.Question), n.Began(later.Meeting)
	if later.At < earlier.At {
		earlier, later, first = later, earlier, uint64(later.At)
	}
	if later.repeats(&earlier) {
		n.learn(Ruling{Question: Question{Meeting: later.Meeting, Topic: Continued}, At: later.At, Value: strconv.FormatUint(first, 10)})
	}
}

// Began is the first generation of the meeting that has a name now. It is below Generation only if an ending was repeated.
func (n *Node) Began(meeting string) uint64 { return n.table.began(meeting) }

func (b *table) began(meeting string) uint64 {
	generation := b.generation(meeting)
	if continued := b.lookup(Question{Meeting: meeting, Topic: Continued}); uint64(continued.At) == generation {
		generation, _ = strconv.ParseUint(continued.Value, 10, 48) // only a relay writes it
	}
	return generation
}

// continues reports whether a generation is an earlier one of the present meeting.
func (b *table) continues(meeting string, generation uint64) bool {
	return generation > FirstGeneration && generation < b.generation(meeting) && generation >= b.began(meeting)
}
