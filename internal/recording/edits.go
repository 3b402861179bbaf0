package recording

import "slices"

// Edits are what is withheld from a recording's viewers. Each has the version of its last ruling, which is a date, or zero.
type Edits struct {
	Cuts     Windows
	CutAt    uint64
	Hidden   bool
	HiddenAt uint64
}

// Equal includes the versions.
func (e Edits) Equal(other Edits) bool {
	return slices.Equal(e.Cuts, other.Cuts) && e.CutAt == other.CutAt && e.Hidden == other.Hidden && e.HiddenAt == other.HiddenAt
}

// Lacks reports whether others have later cuts, and a later hiding. They never publish, since they may have missed a hiding.
func (e Edits) Lacks(other Edits) (cuts, hiding bool) {
	return other.CutAt > e.CutAt && !slices.Equal(e.Cuts, other.Cuts), other.HiddenAt > e.HiddenAt && other.Hidden && !e.Hidden
}
