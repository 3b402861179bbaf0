package codec

import (
	"bytes"
	"slices"

	"trunkline/internal/base/media"
)

const (
	// FitsEverywhere is the largest payload that every path carries.
	FitsEverywhere = 1188
	// pieceSize leaves room for Notes, and for a longer VP8 picture id.
	pieceSize = FitsEverywhere - 8
)

// cutter cuts payloads that are too large. What is left of one opens the next piece, so there are few more packets than before.
type cutter struct {
	spare     int // bytes that a payload must leave free, or be cut
	timestamp uint32
	head      []byte // of the next piece: a VP8 descriptor, or an H.264 fragment's two bytes
	rest      []byte
}

// MakeRoom returns a frame's last payload, which Inspect accepts, in pieces whose last has room for Notes.
func MakeRoom(format media.Codec, payload []byte) (pieces []Piece) {
	if format == media.H264 && payload[0]&nalTypeMask == nalSTAPA && len(payload) > pieceSize {
		var last []byte
		for unit := range units(payload) {
			last = unit
		}
		if others := payload[:len(payload)-len(last)-2]; len(others) > 1 {
			pieces = append(pieces, Piece{Payload: others})
		}
		payload = last
	}
	c := cutter{spare: FitsEverywhere - pieceSize}
	return c.cut(pieces, format, payload, true)
}

// cut appends the pieces of a payload. If it ends its frame, nothing is left over.
func (c *cutter) cut(pieces []Piece, format media.Codec, payload []byte, ends bool) []Piece {
	var head []byte
	var headLen int
	var continues, endsUnit bool
	switch kind := payload[0] & nalTypeMask; {
	case format == media.VP8:
		d, _ := ParseVP8(payload)
		head, headLen, continues = payload[:d.Len], int(d.Len), true
	case kind == nalFUA:
		head, headLen = []byte{payload[0], payload[1] &^ fragmentEnd}, 2
		continues, endsUnit = payload[1]&fragmentStart == 0, payload[1]&fragmentEnd != 0
	case kind == nalSTAPA && len(payload) > FitsEverywhere-c.spare:
		for unit := range units(payload) {
			pieces = c.cut(pieces, format, unit, false)
		}
		return pieces
	case len(payload) > FitsEverywhere-c.spare:
		head, headLen, endsUnit = []byte{payload[0]&^nalTypeMask | nalFUA, kind | fragmentStart}, 1, true
	}
	if !continues {
		pieces = c.flush(pieces)
	}
	if len(c.rest) == 0 {
		if len(payload) <= FitsEverywhere-c.spare {
			return append(pieces, Piece{Payload: payload, Timestamp: c.timestamp})
		}
		c.head = bytes.Clone(head)
	}
	c.rest = append(c.rest, payload[headLen:]...)
	for room := pieceSize - len(c.head); len(c.rest) > room; c.rest = c.rest[room:] {
		pieces = append(pieces, Piece{Payload: slices.Concat(c.head, c.rest[:room]), Timestamp: c.timestamp})
		if format == media.VP8 {
			c.head[0] &^= vp8Start
		} else {
			c.head[1] &^= fragmentStart
		}
	}
	if endsUnit {
		c.head[1] |= fragmentEnd
	}
	if ends || endsUnit {
		pieces = c.flush(pieces)
	}
	return pieces
}

func (c *cutter) flush(pieces []Piece) []Piece {
	if len(c.rest) > 0 {
		pieces = append(pieces, Piece{Payload: slices.Concat(c.head, c.rest), Timestamp: c.timestamp})
	}
	c.rest = nil
	return pieces
}
