package quorum

import (
	"maps"
	"slices"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/pack"
	"trunkline/internal/sys/mono"
)

// What a member saves beside its records, it saves as notes. A note is a record with a value and no version, and its
// rank says what it is. It is past keeping from the start, so a release that does not know it drops it.
const (
	noteEnded     = iota + 1 // a block
	noteHorizon              // in a commit without one, the horizon is the commit's age
	noteSources              // relay ids; see sources.go
	noteUnmerged             // likewise
	noteLastCopy             // see handoff.go; its cell's Membership is the member that held it
	noteLastValue            // likewise
)

// noteKey is the key of the notes that need none.
var noteKey = Key{1}

func newNote(kind uint64, key Key, cell Cell, data []byte) record {
	return record{key: key, cell: cell, entry: entry{value: Value{kind, data}}}
}

func (c *common) noteCell() (cell Cell) {
	cell.add(c.config.Self)
	return cell
}

func (e *entry) isNote() bool { return e.version == 0 && !e.ended && len(e.value.Data) > 0 }

// notes returns those of a commit. Only a snapshot has all blocks, and the sources.
func (a *acceptor) notes(now mono.Time, snapshot bool) (notes []record) {
	if a.keepsDormant(now) {
		notes = append(notes, newNote(noteHorizon, noteKey, a.noteCell(), pack.Writer{}.Uint(uint64(a.horizon))))
	}
	blocks := slices.Values(a.disk.blocks)
	if snapshot {
		blocks = a.endings.keys.all()
	}
	for b := range blocks {
		notes = append(notes, b.note(a.noteCell()))
	}
	notes = append(notes, a.lastCopies.notes(snapshot)...)
	if !snapshot {
		return notes
	}
	return slices.Concat(notes, a.listNotes(noteSources, a.sources), a.listNotes(noteUnmerged, a.unmerged))
}

func (a *acceptor) listNotes(kind uint64, relays map[cluster.RelayID]bool) (notes []record) {
	for ids := range slices.Chunk(slices.Sorted(maps.Keys(relays)), MaxValue/4) {
		notes = append(notes, newNote(kind, noteKey, a.noteCell(), appendIDs(nil, ids)))
	}
	return notes
}

// loadNote takes a note from the log, and returns the horizon of its commit, given what that was taken to be.
func (a *acceptor) loadNote(note *record, horizon age) (age, error) {
	r := pack.NewReader(note.entry.value.Data)
	switch note.entry.value.Rank {
	case noteEnded:
		a.endings.keys.merge(readBlock(note, &r))
	case noteHorizon:
		horizon = age(r.UintUpTo(maxAge))
	case noteSources:
		for id := range readIDs(r.Rest()) {
			a.sources[id] = true
		}
	case noteUnmerged:
		for id := range readIDs(r.Rest()) {
			a.unmerged[id] = true
		}
	case noteLastCopy, noteLastValue:
		a.lastCopies.load(note, &r)
	}
	return horizon, r.Err()
}

// takeNote merges another relay's block.
func (e *endings) takeNote(from *peer, note *record) {
	r := pack.NewReader(note.entry.value.Data)
	if b := readBlock(note, &r); note.entry.value.Rank == noteEnded && r.OK() {
		e.takeBlock(from, b)
	}
}
