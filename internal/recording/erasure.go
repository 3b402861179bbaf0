package recording

import (
	"slices"
	"time"
)

// Erasure is what must leave the stored pieces: what sources sent while they were stopped, what a recorder took down after
// the stop, and the text of deleted captions.
// The samples stay, so that no merge brings them back.
type Erasure struct {
	// Muted may be left out, until it is proven.
	Muted     Mutes
	End       time.Duration
	retracted func(*Run) bool
}

// Erasure has the ProvenMutes, given a recording's Info with what is Missing. An earlier release's end may be of a stop that was refused, so what follows that stays.
func (m Manifest) Erasure(info Info, end time.Duration, ledger Ledger) Erasure {
	if !info.Private {
		end = Forever
	}
	return Erasure{m.ProvenMutes(info, ledger), end, m.retractions(ledger.Retracted)}
}

func (e Erasure) late(window int, r Run) bool {
	return (r.isMedia() || r.Track == Caption) && StartOf(window)+r.To >= e.End
}

func (e Erasure) silences(window int, r Run) bool {
	return r.Track == Caption && (e.retracted(&r) || e.late(window, r))
}

// Due has the windows of a manifest to which it applies, or has been applied.
func (e Erasure) Due(m Manifest) Windows {
	return e.Muted.Defied(m).With(m.windowsWith(e.late)).With(m.windowsWith(e.silences))
}

// Quotes reports whether a manifest has the text of such a caption.
func (e Erasure) Quotes(m Manifest) bool {
	return m.windowsWith(func(window int, r Run) bool { return r.Text != "" && e.silences(window, r) }) != nil
}

// Apply gives a piece without all that, or nil if it has none.
func (e Erasure) Apply(window int, piece []byte) ([]byte, error) {
	samples, err := Parse(piece)
	found := false
	for i, s := range samples {
		switch r := (Run{Stream: s.Stream, From: s.At, To: s.At}); {
		case s.Data != nil && (e.Muted.forbid(window, r) || e.late(window, r)):
			samples[i].Data, found = nil, true
		case s.Text != "" && e.silences(window, r):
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
