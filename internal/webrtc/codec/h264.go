package codec

import "encoding/binary"

// NAL unit types (H.264 table 7-1, RFC 6184 table 1).
const (
	nalSlice     = 1
	nalIDR       = 5
	nalSEI       = 6
	nalSPS       = 7
	nalPPS       = 8
	nalDelimiter = 9
	nalSTAPA     = 24
	nalFUA       = 28

	nalTypeMask   = 0x1f
	fragmentStart = 0x80
	// A slice opens with first_mb_in_slice, whose code for zero is a single one bit.
	firstMacroblock = 0x80
)

// inspectH264 reads packetization modes 0 and 1.
func inspectH264(payload []byte) (Info, bool) {
	if len(payload) < 2 {
		return Info{}, false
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

func inspectAggregate(units []byte) (Info, bool) {
	all := Info{Filler: true}
	for len(units) > 0 {
		if len(units) < 2 {
			return Info{}, false
		}
		end := 2 + int(binary.BigEndian.Uint16(units))
		if end == 2 || end > len(units) {
			return Info{}, false
		}
		unit := inspectUnit(units[2]&nalTypeMask, units[3:end])
		if all.Filler {
			all = unit
		}
		all.Key = all.MayStart && (all.Key || unit.Key)
		units = units[end:]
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
