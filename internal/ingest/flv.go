package ingest

import (
	"encoding/binary"
	"slices"
	"strings"
	"time"
)

// flvTracks has each kind's type of tag, the start of a file with only such tags, and how long ffmpeg looks at those before it begins.
var flvTracks = [kinds]struct {
	tag            byte
	start, options string
}{
	picture: {9, "FLV\x01\x01\x00\x00\x00\x09\x00\x00\x00\x00", "-f flv -analyzeduration 500000 -fpsprobesize 5"},
	sound:   {8, "FLV\x01\x04\x00\x00\x00\x09\x00\x00\x00\x00", "-f flv -analyzeduration 50000"},
}

// What a tag holds.
const (
	flvOther = iota
	flvHeader
	flvChannels
	flvFrame
)

// flvContents reads the first bytes of a tag, as FLV and Enhanced RTMP define them. Further tracks are flvOther.
func flvContents(k kind, body []byte) int {
	const enhancedSound, aac, enhancedPicture, avc, hevc = 9, 10, 0x80, 7, 12
	if len(body) <= 2 {
		return flvOther
	}
	switch high, low := body[0]>>4, body[0]&15; {
	case k == sound && high == enhancedSound:
		return [16]int{0: flvHeader, 1: flvFrame, 4: flvChannels}[low]
	case k == picture && body[0]&enhancedPicture != 0:
		return [16]int{0: flvHeader, 1: flvFrame, 3: flvFrame}[low]
	case k == sound && high == aac, k == picture && (low == avc || low == hevc):
		return [...]int{flvHeader, flvFrame, flvOther}[min(body[1], 2)]
	}
	return flvFrame
}

// writeFLV makes a tag of an RTMP message's body, unchanged, so any codec passes that ffmpeg knows.
func (s *splitter) writeFLV(k kind, stamp time.Duration, body []byte) {
	t, start := &s.tracks[k], []byte(flvTracks[k].start)
	if t.header == nil {
		t.header, t.options = start, strings.Fields(flvTracks[k].options)
	}
	switch contents := flvContents(k, body); contents {
	case flvFrame:
		s.write(k, flvTag(k, s.place(k, stamp, time.Now()), body))
	case flvHeader, flvChannels: // whose timestamps are often zero
		if contents == flvChannels {
			start = t.header
		}
		t.header = slices.Concat(start, flvTag(k, 0, body))
		if t.part != nil {
			s.write(k, flvTag(k, t.last, body))
		}
	}
}

func flvTag(k kind, at time.Duration, body []byte) []byte {
	ms := uint32(at.Milliseconds())
	tag := binary.BigEndian.AppendUint32(nil, uint32(flvTracks[k].tag)<<24|uint32(len(body)))
	tag = binary.BigEndian.AppendUint32(tag, ms<<8|ms>>24) // the highest byte comes last
	tag = append(append(tag, 0, 0, 0), body...)
	return binary.BigEndian.AppendUint32(tag, uint32(len(tag)))
}
