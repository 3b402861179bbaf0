package codec

import (
	"bytes"
	"encoding/binary"
	"slices"
)

const (
	// mostLead bounds the SEI units that wait for a frame's first slice, and largestLead the bytes of each.
	mostLead    = 8
	largestLead = 8 << 10

	seiRecoveryPoint = 6
)

// h264Lead keeps what comes ahead of a frame's first slice. A keyframe is one with an IDR slice or a recovery point,
// and it always opens with the parameter sets, though they were sent long before, or only in the SDP.
type h264Lead struct {
	ParameterSets
	lead    [][]byte // SEI units
	partial []byte   // the fragments so far of a unit that is no slice
	// emptyStart is the type of a slice whose fragments have all been empty so far, or zero.
	emptyStart byte
}

// skipEmptyStart returns nil for the empty fragments that may open a slice (RFC 6184, 5.8). The first with a byte opens
// it in their place, since that byte tells whether it starts a frame.
func (f *h264Lead) skipEmptyStart(payload []byte) []byte {
	awaited := f.emptyStart
	f.emptyStart = 0
	if payload[0]&nalTypeMask != nalFUA || !isSlice(payload[1]) {
		return payload
	}
	kind, starts, ends := payload[1]&nalTypeMask, payload[1]&fragmentStart != 0, payload[1]&fragmentEnd != 0
	switch empty := len(payload) == 2; {
	case empty && !ends && (starts || kind == awaited):
		f.emptyStart = kind
		return nil
	case empty || starts || kind != awaited:
		return payload
	case ends: // no fragment may both start and end a unit
		return slices.Concat([]byte{payload[0]&^nalTypeMask | kind}, payload[2:])
	default:
		return slices.Concat([]byte{payload[0], payload[1] | fragmentStart}, payload[2:])
	}
}

// open judges a frame whose first slice has come, and returns the payloads that go ahead of that.
func (f *h264Lead) open(opening *Piece) (lead [][]byte) {
	recovers := slices.ContainsFunc(f.lead, func(sei []byte) bool { return sei[1] == seiRecoveryPoint })
	opening.Gradual = recovers && !opening.Key
	opening.Key = (opening.Key || recovers) && f.Complete()
	if sets := f.due(opening.Key); sets != nil {
		lead = append(lead, sets)
	}
	lead, f.lead = append(lead, f.lead...), nil
	return lead
}

// absorb keeps what a payload has ahead of any slice, and returns the rest, or nil.
func (f *h264Lead) absorb(payload []byte) []byte {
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
		if f.partial != nil && len(f.partial) <= largestLead {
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

func (f *h264Lead) keep(unit []byte) {
	if unit[0]&nalTypeMask != nalSEI {
		f.Learn(unit)
	} else if len(unit) > 1 && len(unit) <= largestLead && len(f.lead) < mostLead {
		f.lead = append(f.lead, bytes.Clone(unit))
	}
}

// hasSlice reports whether a payload opens with a slice, or a part of one.
func hasSlice(payload []byte) bool {
	for unit := range units(payload) {
		return isSlice(unit[0]) || unit[0]&nalTypeMask == nalFUA && isSlice(unit[1])
	}
	return false
}

func appendAggregated(aggregate, unit []byte) []byte {
	if aggregate == nil {
		aggregate = []byte{unit[0]&^nalTypeMask | nalSTAPA}
	}
	return append(binary.BigEndian.AppendUint16(aggregate, uint16(len(unit))), unit...)
}
