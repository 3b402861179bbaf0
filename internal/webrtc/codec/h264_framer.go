package codec

import (
	"bytes"
	"encoding/binary"
	"slices"

	"trunkline/internal/base/media"
)

const (
	// pieceSize is the largest payload that a Framer makes, which fits every path.
	pieceSize = 1188
	// largestPassed is the largest that it passes on uncut. It leaves room for Notes.
	largestPassed = media.MaxPayload - ColourSize - 1
	// mostLead bounds the bytes of SEI that wait for a frame's first slice.
	mostLead = 8 * pieceSize
)

// Framer turns the payloads of one H.264 stream, given in order, into frames that any decoder can
// join. A keyframe is one with an IDR slice, however its sender led up to that, and it always opens
// with the parameter sets, though they were sent long before, or only in the SDP.
type Framer struct {
	ParameterSets
	lead      [][]byte // SEI units
	leadBytes int
	partial   []byte // the fragments so far of a unit that is no slice
	open      bool   // a frame has had a slice, and has not ended
	timestamp uint32
}

// Piece is one payload of a frame. The last of those that a payload becomes has its marker.
type Piece struct {
	Payload    []byte
	First, Key bool
}

// Take appends what a payload that Inspect accepts becomes. That may be nothing yet, and may share its memory.
func (f *Framer) Take(pieces []Piece, payload []byte, timestamp uint32, marker bool) []Piece {
	start, opened := len(pieces), f.open && timestamp == f.timestamp
	if !opened {
		if payload = f.absorb(payload); payload == nil {
			f.open = false
			return pieces
		}
	}
	f.open, f.timestamp = !marker, timestamp
	info, _ := inspectH264(payload)
	if opened || !info.MayStart {
		return appendCut(pieces, payload)
	}
	key := info.Key && f.Complete()
	if sets := f.due(key); sets != nil {
		pieces = append(pieces, Piece{Payload: sets})
	}
	for _, unit := range f.lead {
		pieces = appendCut(pieces, unit)
	}
	f.lead, f.leadBytes = nil, 0
	pieces = appendCut(pieces, payload)
	pieces[start].First, pieces[start].Key = true, key
	return pieces
}

// Lose says that a payload before the next will never come.
func (f *Framer) Lose() { f.partial, f.lead, f.leadBytes = nil, nil, 0 }

// absorb keeps what a payload has ahead of any slice, and returns the rest, or nil.
func (f *Framer) absorb(payload []byte) []byte {
	switch kind := payload[0] & nalTypeMask; {
	case kind == nalSTAPA:
		rest := payload[1:]
		for unit := range units(payload) {
			if isSlice(unit[0]) {
				return slices.Concat(payload[:1], rest)
			}
			f.keep(unit)
			rest = rest[2+len(unit):]
		}
	case kind == nalFUA && !isSlice(payload[1]):
		if payload[1]&fragmentStart != 0 {
			f.partial = []byte{payload[0]&^nalTypeMask | payload[1]&nalTypeMask}
		}
		if f.partial != nil && len(f.partial) <= mostLead {
			f.partial = append(f.partial, payload[2:]...)
		}
		if payload[1]&fragmentEnd != 0 && f.partial != nil {
			f.keep(f.partial)
			f.partial = nil
		}
	case kind == nalFUA || isSlice(kind):
		return payload
	default:
		f.keep(payload)
	}
	return nil
}

func (f *Framer) keep(unit []byte) {
	if unit[0]&nalTypeMask != nalSEI {
		f.Learn(unit)
	} else if cost := max(len(unit), pieceSize); len(unit) > 1 && f.leadBytes+cost <= mostLead {
		f.lead, f.leadBytes = append(f.lead, bytes.Clone(unit)), f.leadBytes+cost
	}
}

// appendCut appends a payload, in several pieces if it is larger than relays carry.
func appendCut(pieces []Piece, payload []byte) []Piece {
	if len(payload) <= largestPassed {
		return append(pieces, Piece{Payload: payload})
	}
	kind, ends, body := payload[0]&nalTypeMask, byte(fragmentStart|fragmentEnd), payload[1:]
	switch kind {
	case nalSTAPA:
		for unit := range units(payload) {
			pieces = appendCut(pieces, unit)
		}
		return pieces
	case nalFUA:
		kind, ends, body = payload[1]&nalTypeMask, payload[1]&ends, payload[2:]
	}
	start := ends & fragmentStart
	for part := range slices.Chunk(body, pieceSize-2) {
		pieces = append(pieces, Piece{Payload: append([]byte{payload[0]&^nalTypeMask | nalFUA, kind | start}, part...)})
		start = 0
	}
	pieces[len(pieces)-1].Payload[1] |= ends & fragmentEnd
	return pieces
}

func appendAggregated(aggregate, unit []byte) []byte {
	if aggregate == nil {
		aggregate = []byte{unit[0]&^nalTypeMask | nalSTAPA}
	}
	return append(binary.BigEndian.AppendUint16(aggregate, uint16(len(unit))), unit...)
}
