package codec

import (
	"bytes"
	"encoding/base64"
	"slices"
	"strings"

	"github.com/bluenviron/mediacommon/v2/pkg/bits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

// ParameterSets are the SPS and PPS units that a stream's decoder needs: as many of the newest as fit one payload.
type ParameterSets struct {
	// Area is that of the pictures in pixels, or zero while it is not known.
	Area int
	sets []parameterSet
}

type parameterSet struct {
	kind byte
	id   uint32
	unit []byte
	// Since the last frame began.
	sent, changed bool
}

// LearnFromSDP takes the value of sprop-parameter-sets (RFC 6184), up to as many sets as a stream can have.
func (p *ParameterSets) LearnFromSDP(list string) {
	const most = 32 + 256
	texts := strings.SplitN(list, ",", most+1)
	for _, text := range texts[:min(len(texts), most)] {
		if unit, err := base64.RawStdEncoding.DecodeString(strings.TrimRight(text, "=")); err == nil && len(unit) > 0 {
			p.Learn(unit)
		}
	}
	p.due(false)
}

// Learn keeps a copy of a unit if it is a parameter set.
func (p *ParameterSets) Learn(unit []byte) {
	const spsIDAt, ppsIDAt = 32, 8 // in bits
	kind, at := unit[0]&nalTypeMask, ppsIDAt
	if kind == nalSPS {
		at = spsIDAt
	}
	if kind != nalSPS && kind != nalPPS || 8*len(unit) <= at {
		return
	}
	id, _ := bits.ReadGolombUnsigned(unit, &at) // a decoder may judge one that is malformed
	fresh := parameterSet{kind: kind, id: id, unit: bytes.Clone(unit), sent: true, changed: true}
	if i := slices.IndexFunc(p.sets, func(s parameterSet) bool { return s.kind == kind && s.id == id }); i >= 0 {
		fresh.changed = p.sets[i].changed || !bytes.Equal(p.sets[i].unit, unit)
		p.sets = slices.Delete(p.sets, i, i+1)
	}
	p.sets = append(p.sets, fresh)
	for size, i := 1, len(p.sets)-1; i >= 0; i-- {
		size += 2 + len(p.sets[i].unit)
		if size > pieceSize {
			p.sets = slices.Delete(p.sets, 0, i+1)
			break
		}
	}
	if sps := new(h264.SPS); kind == nalSPS && fresh.changed && sps.Unmarshal(unit) == nil {
		p.Area = sps.Width() * sps.Height()
	}
}

// Complete reports whether both kinds are known.
func (p *ParameterSets) Complete() bool {
	return p.has(func(s parameterSet) bool { return s.kind == nalSPS }) && p.has(func(s parameterSet) bool { return s.kind == nalPPS })
}

func (p *ParameterSets) has(like func(parameterSet) bool) bool {
	return slices.ContainsFunc(p.sets, like)
}

// due returns the payload that must open the next frame, or nil: all sets for a keyframe, and else each PPS that has changed.
func (p *ParameterSets) due(key bool) (aggregate []byte) {
	if p.has(func(s parameterSet) bool { return s.kind == nalSPS && s.changed }) && p.has(func(s parameterSet) bool { return s.kind == nalPPS && s.sent }) {
		p.sets = slices.DeleteFunc(p.sets, func(s parameterSet) bool { return !s.sent }) // the encoder has started anew
	}
	for _, kind := range [...]byte{nalSPS, nalPPS} {
		for i := range p.sets {
			if s := &p.sets[i]; s.kind == kind {
				if key || s.changed && kind == nalPPS {
					aggregate = appendAggregated(aggregate, s.unit)
				}
				s.sent, s.changed = false, false
			}
		}
	}
	return aggregate
}

// HasSPS reports whether a payload that Inspect accepts holds an SPS.
func HasSPS(payload []byte) bool {
	for unit := range units(payload) {
		if unit[0]&nalTypeMask == nalSPS {
			return true
		}
	}
	return false
}

// OpensBFrame reports whether a payload that Inspect accepts starts a frame with a B slice.
func OpensBFrame(payload []byte) bool {
	const sliceTypes, bSlice = 5, 1
	for unit := range units(payload) {
		kind, body := unit[0]&nalTypeMask, unit[1:]
		if kind == nalFUA && body[0]&fragmentStart != 0 {
			kind, body = body[0]&nalTypeMask, body[1:]
		}
		if at := 1; kind == nalSlice && len(body) > 0 && body[0]&firstMacroblock != 0 {
			sliceType, err := bits.ReadGolombUnsigned(body, &at)
			return err == nil && sliceType%sliceTypes == bSlice
		}
	}
	return false
}
