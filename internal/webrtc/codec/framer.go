package codec

import (
	"bytes"

	"trunkline/internal/base/media"
)

// doubtFor is how many frames must have their marker in the right place before it is believed again.
const doubtFor = 100

// Framer turns the payloads of one stream, given in order, into frames that any decoder can join and
// any path can carry. Each has a marked start and end, whatever its sender's markers said.
type Framer struct {
	h264Lead
	cutter cutter

	begun, marked bool // a frame has begun with no loss since; its latest payload had the marker
	timestamp     uint32
	// While markers are in doubt, a frame's latest piece is held until the next payload shows whether it was the last.
	doubt int
	held  []Piece
}

// Piece is one payload of a frame.
type Piece struct {
	Payload     []byte
	Timestamp   uint32
	First, Last bool
	Key         bool
	// Gradual says that the Key is a recovery point of H.264, at which browsers cannot start.
	Gradual bool
}

// Take appends what a payload that Inspect accepts becomes. That may be nothing yet, and may share its memory.
func (f *Framer) Take(pieces []Piece, format media.Codec, payload []byte, timestamp uint32, marker bool) []Piece {
	if format == media.H264 {
		payload = f.skipEmptyStart(payload)
		if payload == nil {
			return pieces
		}
	}
	return f.frame(pieces, format, payload, timestamp, marker)
}

func (f *Framer) frame(pieces []Piece, format media.Codec, payload []byte, timestamp uint32, marker bool) []Piece {
	info, _ := Inspect(format, payload)
	same := f.begun && timestamp == f.timestamp
	resumes := same && f.marked && !info.MayStart && (format != media.H264 || hasSlice(payload))
	if resumes || f.begun && !same && !f.marked {
		f.doubt = doubtFor
	}
	from := len(pieces)
	pieces, f.held = append(pieces, f.held...), nil
	var opening Piece
	if !same || f.marked && !resumes {
		pieces = f.cutter.flush(pieces)
		if len(pieces) > from {
			pieces[len(pieces)-1].Last = true
		}
		f.begun = false
		if format == media.H264 {
			payload = f.absorb(payload)
			if payload == nil {
				return pieces
			}
			info, _ = inspectH264(payload)
		}
		opening.First, opening.Key, f.doubt = info.MayStart, info.Key, max(f.doubt-1, 0)
	}
	from, f.cutter.timestamp = len(pieces), timestamp
	if opening.First && format == media.H264 {
		for _, lead := range f.open(&opening) {
			pieces = f.cutter.cut(pieces, format, lead, false)
		}
	}
	ends := marker && f.doubt == 0
	pieces = f.cutter.cut(pieces, format, payload, ends)
	if opening.First {
		first := &pieces[from]
		first.First, first.Key, first.Gradual = true, opening.Key, opening.Gradual
	}
	f.begun, f.marked, f.timestamp = true, marker, timestamp
	if last := len(pieces) - 1; ends {
		pieces[last].Last = true
	} else if f.doubt > 0 && len(f.cutter.rest) == 0 {
		pieces[last].Payload = bytes.Clone(pieces[last].Payload)
		pieces, f.held = pieces[:last], []Piece{pieces[last]}
	}
	return pieces
}

// Lose says that a payload before the next will never come.
func (f *Framer) Lose() {
	f.begun, f.held, f.cutter = false, nil, cutter{}
	f.h264Lead = h264Lead{ParameterSets: f.ParameterSets}
}
