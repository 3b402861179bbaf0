package recording

import (
	"encoding/json"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/base/pack"
	"trunkline/protocol"
)

// A lost piece must not take with it what keeps later speech from being played. So a recorder repeats its notes of senders,
// rulings and scenes, ever more seldom. A repeat names its note's window and no recorder, so that copies seldom differ by one.

const (
	// repeated is the Topic of a repeat. It is none of the ledger's.
	repeated = 253
	// Each repeat is repeatFactor times as far from its note as the last.
	repeatFactor = 4
)

// Repeater is one recorder's.
type Repeater struct {
	notes []repeat
	scene uint64 // the version of the last
}

type repeat struct {
	Stream
	last int // the window that last had it
}

// Next takes the samples of a piece, and gives the repeats that belong in it. A recorder's final piece has them all.
// silent says that a source was live and sent nothing, so that the piece is still played.
func (r *Repeater) Next(window int, samples []Sample, silent, final bool) (repeats []Sample) {
	for i, note := range r.notes {
		if from := int(note.Source); window > note.last && (final || window-from >= repeatFactor*(note.last-from)) {
			repeats, r.notes[i].last = append(repeats, Sample{Stream: note.Stream, Seq: media.Seq(window), Key: silent}), window
		}
	}
	for _, s := range samples {
		if note, is := r.essence(s); is {
			stream := Stream{Track: Ruling, Source: protocol.SourceID(window), Incarnation: repeated, Text: string(appendStream(nil, note).Bool(s.Key))}
			r.notes = append(r.notes, repeat{stream, window})
		}
	}
	return repeats
}

// essence is what every recorder would say of a note that is repeated.
func (r *Repeater) essence(s Sample) (note Stream, is bool) {
	switch note = s.Stream; {
	case s.Track == Ruling:
		note.Source = 0
		return note, s.Incarnation != retracted && s.Language != "0"
	case s.Track == Scene && s.Source == 0:
		var d Direction
		_ = json.Unmarshal([]byte(s.Text), &d) // it has just been made
		is, r.scene = d.Version > r.scene, d.Version
		return (&Direction{Version: d.Version, Pin: d.Pin}).Sample().Stream, is
	}
	return note, s.Track == Scene || s.Track == Sender && s.Incarnation != sharing
}

func (s Stream) isRepeat() bool { return s.Track == Ruling && s.Incarnation == repeated }

// notes gives those of senders, rulings and scenes, with their times. What is repeated comes again once, dated at its window's end.
func (m Manifest) notes(yield func(time.Duration, *Run) bool) {
	seen := map[Stream]bool{}
	for _, piece := range m {
		for i := range piece.Runs {
			r := &piece.Runs[i]
			at := StartOf(piece.Window) + r.From
			if r.Track != Sender && r.Track != Ruling && r.Track != Scene || r.isRepeat() && seen[r.Stream] {
				continue
			}
			if r.isRepeat() {
				text := pack.NewReader([]byte(r.Text))
				seen[r.Stream] = true
				at, r = StartOf(int(r.Source)+1), &Run{Stream: readStream(&text), Key: text.Bool()}
			}
			if !yield(at, r) {
				return
			}
		}
	}
}
