package recording

import "slices"

// Erasure is what must leave the stored pieces: what sources sent while they were stopped, and the text of deleted captions.
// The samples stay, so that no merge brings them back.
type Erasure struct {
	// Muted may be left out, until it is proven.
	Muted     Mutes
	retracted func(*Run) bool
}

// Erasure has the ProvenMutes, given a recording's Info with what is Missing.
func (m Manifest) Erasure(info Info, ledger Ledger) Erasure {
	return Erasure{m.ProvenMutes(info, ledger), m.retractions(ledger.Retracted)}
}

// Due has the windows of a manifest to which it applies, or has been applied.
func (e Erasure) Due(m Manifest) Windows {
	return e.Muted.Defied(m).With(m.windowsWith(func(_ int, r Run) bool { return e.retracted(&r) }))
}

// Quotes reports whether a manifest has the text of a deleted caption.
func (e Erasure) Quotes(m Manifest) bool {
	return m.windowsWith(func(_ int, r Run) bool { return r.Text != "" && e.retracted(&r) }) != nil
}

// Apply gives a piece without all that, or nil if it has none.
func (e Erasure) Apply(window int, piece []byte) ([]byte, error) {
	samples, err := Parse(piece)
	found := false
	for i, s := range samples {
		switch r := (Run{Stream: s.Stream, From: s.At, To: s.At}); {
		case s.Data != nil && e.Muted.forbid(window, r):
			samples[i].Data, found = nil, true
		case s.Text != "" && e.retracted(&r):
			samples[i].Text, found = "", true
		}
	}
	if !found {
		return nil, err
	}
	return Encode(samples), nil
}

func (m Manifest) windowsWith(test func(window int, r Run) bool) Windows {
	return slices.DeleteFunc(slices.Clone(m), func(s Summary) bool {
		return !slices.ContainsFunc(s.Runs, func(r Run) bool { return test(s.Window, r) })
	}).Windows()
}
