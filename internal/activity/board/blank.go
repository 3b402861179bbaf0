package board

import (
	"slices"
	"strings"

	"trunkline/internal/base/tagged"
	"trunkline/protocol"
)

// A record keeps its length and its place in a stream, so a deleted item's words are overwritten with zeros.
// No text has those, and a post with even one counts as deleted before its mark has come.

// Deletions is a set of items.
type Deletions map[protocol.ItemID]bool

// Note adds those that an encoded Record deletes.
func (d Deletions) Note(record []byte) {
	f, _ := tagged.Parse(record)
	for fields := range f.Messages(5) {
		if m := decodeMark(&fields); m.State == protocol.ItemDeleted {
			d[m.Target] = true
		}
	}
}

// Blank overwrites their names, texts and options in an encoded Record. It reports whether that has changed it.
func (d Deletions) Blank(record []byte) (changed bool) {
	f, _ := tagged.Parse(record)
	for post := range f.Messages(4) {
		if !d[protocol.ItemID(post.Uint64(1))] {
			continue
		}
		for _, words := range slices.AppendSeq([][]byte{post.Bytes(5), post.Bytes(7)}, post.Items(13)) {
			changed = changed || slices.ContainsFunc(words, func(b byte) bool { return b != 0 })
			clear(words)
		}
	}
	return changed
}

func (p *Post) blank() bool {
	hasZero := func(words string) bool { return strings.IndexByte(words, 0) >= 0 }
	return hasZero(p.Text) || slices.ContainsFunc(p.Options, hasZero)
}
