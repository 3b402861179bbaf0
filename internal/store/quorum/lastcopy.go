package quorum

import (
	"slices"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/pack"
)

// lastCopy is the promise that a member which has left would have given. Its ages are those of the relay that has it.
type lastCopy struct {
	record
	member cluster.RelayID
	// stamp is the member's boot, which is odd, or one less if its word did not count. Release 93fcb809 takes
	// such a copy for one of another boot: it keeps it and hands it on, but never goes on from it.
	stamp uint32
}

// voidedStamp marks what a member that stays was sure of when its record became void. It takes no later write either.
const voidedStamp = 0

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

// isCurrent reports whether a copy is its member's last. That of a leaver is while the layout names the process that made it.
func (r *roster) isCurrent(c *lastCopy) bool {
	return c.stamp == voidedStamp || r.config.Layout.Departed[c.member] == c.boot()
}

// lastCopies are those that this relay keeps as an heir.
type lastCopies struct {
	*common
	byKey   table[[]*lastCopy]
	loading *lastCopy // whose value is the log's next note
}

func (l *lastCopies) current(key Key) []*lastCopy {
	held := l.byKey.get(key)
	if held == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(*held), func(c *lastCopy) bool { return !l.roster.isCurrent(c) })
}

func (l *lastCopies) onSeek(p *peer, m *message) {
	for _, last := range l.current(m.key) {
		answer := last.message(kindLastCopy)
		answer.ticket = m.ticket
		p.outbox.add(&answer)
	}
}

// keep reports whether a copy is news. Those of two leaves never replace each other: an heir cannot tell which is later.
func (l *lastCopies) keep(last *lastCopy) bool {
	held := l.byKey.get(last.key)
	if held == nil {
		held = new([]*lastCopy)
		l.byKey.insert(last.key, held)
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

// keepVoided saves this member's copy of a record that is about to be void. One of those that have lost theirs may
// have left before, and then its last copy and this one can still show the last write.
func (l *lastCopies) keepVoided(rep *replica) {
	self := l.config.Self
	if rep.doubt != nil || rep.cell.count(l.roster.departed) == 0 || l.roster.departed(self) && rep.entry.blank() {
		return
	}
	last := &lastCopy{rep.record, self, voidedStamp}
	last.entry.value.Data = slices.Clone(last.entry.value.Data)
	if l.keep(last) {
		l.disk.lastCopies = append(l.disk.lastCopies, last)
	}
}

func (l *lastCopies) all() (all []*lastCopy) {
	for held := range l.byKey.all() {
		all = append(all, *held...)
	}
	return all
}

// notes has two for each: one with all but the value, and then one with that, unless it is empty.
func (l *lastCopies) notes(snapshot bool) (notes []record) {
	copies := l.disk.lastCopies
	if snapshot {
		copies = l.all()
	}
	for _, last := range copies {
		bare, cell := last.record, l.noteCell()
		bare.entry.value.Data, cell.Membership = nil, uint32(last.member)
		notes = append(notes, newNote(noteLastCopy, last.key, cell, bare.append(pack.Writer{}.Uint32(last.stamp))))
		if value := last.entry.value.Data; len(value) > 0 {
			notes = append(notes, newNote(noteLastValue, last.key, cell, value))
		}
	}
	return notes
}

func (l *lastCopies) load(note *record, r *pack.Reader) {
	if note.entry.value.Rank == noteLastCopy {
		l.loading = &lastCopy{member: cluster.RelayID(note.cell.Membership), stamp: r.Uint32(), record: readRecord(r)}
		l.keep(l.loading)
	} else if l.loading != nil {
		l.loading.entry.value.Data = slices.Clone(r.Rest())
	}
}

// forget returns the size of those that it keeps, and whether it has dropped any.
func (l *lastCopies) forget(clock age) (size int, dropped bool) {
	for _, last := range l.all() {
		if last.keep >= clock {
			size += 2 * last.size()
			continue
		}
		held := l.byKey.get(last.key)
		*held, dropped = slices.DeleteFunc(*held, func(c *lastCopy) bool { return c == last }), true
		if len(*held) == 0 {
			l.byKey.remove(last.key)
		}
	}
	return size, dropped
}
