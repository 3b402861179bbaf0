package recording

import "slices"

// Annulments gives, by window, the notes that undo some stops from their start, if it has yet to have them.
func (m Manifest) Annulments(void []Ruled) map[int][]Sample {
	notes := map[int][]Sample{}
	for _, piece := range m {
		for _, r := range piece.Runs {
			if r.Track != Ruling || r.Incarnation == retracted || !slices.Contains(void, r.ruled()) {
				continue
			}
			note := Ruled{r.ruled().Matter, r.ruled().Version + 1, false}.Sample(uint32(r.Source) + 1) // its relay may note that version later
			note.At = r.From
			if !slices.ContainsFunc(piece.Runs, func(other Run) bool { return other.Stream == note.Stream }) {
				notes[piece.Window] = append(notes[piece.Window], note)
			}
		}
	}
	return notes
}
