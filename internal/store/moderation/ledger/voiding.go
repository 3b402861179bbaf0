package ledger

import (
	"fmt"
	"strings"
)

// An ending that spares tokens has the last Voiding in its value, after what it clears. Release 0e3df26c then goes by Cleared.

// Voiding is an ending that has voided tokens.
type Voiding struct {
	Generation uint64
	UpTo       Date
}

// Voids reports whether a token that gives an Entry is among them.
func (v Voiding) Voids(e Entry) bool { return e.endedBy(v.Generation, v.UpTo) }

func (v Voiding) String() string { return fmt.Sprintf("%d %d", v.Generation, v.UpTo) }

// ParseVoiding undoes String, and reports false for an empty text.
func ParseVoiding(text string) (v Voiding, ok bool) {
	_, err := fmt.Sscan(text, &v.Generation, &v.UpTo)
	return v, err == nil
}

// LastVoiding is a meeting's, or has FirstGeneration. spared says that an ending has followed it.
func (n *Node) LastVoiding(meeting string) (v Voiding, spared bool) {
	if _, text, spares := strings.Cut(n.Lookup(Question{Meeting: meeting, Topic: Ended}).Value, " "); spares {
		return ParseVoiding(text)
	}
	generation := n.Generation(meeting)
	return Voiding{generation, max(Date(generation), n.Lookup(Question{Meeting: meeting, Topic: Voided}).At)}, false
}
