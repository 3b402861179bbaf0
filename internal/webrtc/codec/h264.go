package codec

import (
	"encoding/binary"
	"iter"
)

// NAL unit types (H.264 table 7-1, RFC 6184 table 1).
const (
	nalSlice         = 1
	nalIDR           = 5
	nalSEI           = 6
	nalSPS           = 7
	nalPPS           = 8
	nalDelimiter     = 9
	nalEndOfSequence = 10
	nalEndOfStream   = 11
	nalSTAPA         = 24
	nalFUA           = 28

	nalTypeMask   = 0x1f
	fragmentStart = 0x80
	fragmentEnd   = 0x40
	// A slice opens with first_mb_in_slice, whose code for zero is a single one bit.
	firstMacroblock = 0x80
)

// inspectH264 reads packetization modes 0 and 1.
func inspectH264(payload []byte) (Info, bool) {
	if len(payload) < 2 {
		ends := len(payload) == 1 && (payload[0]&nalTypeMask == nalEndOfSequence || payload[0]&nalTypeMask == nalEndOfStream)
		return Info{Filler: ends}, ends
	}
	switch kind := payload[0] & nalTypeMask; kind {
	case nalSTAPA:
		return inspectAggregate(payload[1:])
	case nalFUA:
		if payload[1]&fragmentStart == 0 {
			return Info{}, true
		}
		return inspectUnit(payload[1]&nalTypeMask, payload[2:]), true
	default:
		return inspectUnit(kind, payload[1:]), kind > 0 && kind < nalSTAPA
	}
}

func inspectAggregate(rest []byte) (Info, bool) {
	all := Info{Filler: true}
	for len(rest) > 0 {
		if len(rest) < 2 {
			return Info{}, false
		}
		end := 2 + int(binary.BigEndian.Uint16(rest))
		if end == 2 || end > len(rest) {
			return Info{}, false
		}
		if kind := rest[2] & nalTypeMask; kind == 0 || kind >= nalSTAPA {
			return Info{}, false
		}
		unit := inspectUnit(rest[2]&nalTypeMask, rest[3:end])
		if all.Filler {
			all = unit
		}
		all.Key = all.MayStart && (all.Key || unit.Key)
		rest = rest[end:]
	}
	return all, true
}

func inspectUnit(kind byte, body []byte) Info {
	switch kind {
	case nalSlice, nalIDR:
		first := len(body) > 0 && body[0]&firstMacroblock != 0
		return Info{MayStart: first, Key: first && kind == nalIDR}
	case nalSPS:
		return Info{MayStart: true, Key: true}
	case nalSEI, nalPPS:
		return Info{MayStart: true}
	default:
		return Info{Filler: kind == nalDelimiter}
	}
}

func isSlice(header byte) bool { return header&nalTypeMask >= nalSlice && header&nalTypeMask <= nalIDR }

// CountUnits is how many NAL units a payload that Inspect accepts has, or has a part of.
func CountUnits(payload []byte) (count int) {
	for range units(payload) {
		count++
	}
	return count
}

// units yields those of an aggregate that Inspect accepts, or else the payload itself.
func units(payload []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		if payload[0]&nalTypeMask != nalSTAPA {
			yield(payload)
			return
		}
		for rest := payload[1:]; len(rest) > 0; {
			end := 2 + int(binary.BigEndian.Uint16(rest))
			if !yield(rest[2:end]) {
				return
			}
			rest = rest[end:]
		}
	}
}
