package ingest

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

// flvTracks has each kind's type of tag, the start of a file with only such tags, and how long ffmpeg looks at those before it begins.
var flvTracks = [kinds]struct {
	tag            byte
	start, options string
}{
	picture: {9, "FLV\x01\x01\x00\x00\x00\x09\x00\x00\x00\x00", "-f flv -analyzeduration 500000 -fpsprobesize 5"},
	sound:   {8, "FLV\x01\x04\x00\x00\x00\x09\x00\x00\x00\x00", "-f flv -analyzeduration 50000"},
}

// flvCodecs are those that have a header, by their ids from before Enhanced RTMP.
var flvCodecs = [16]string{7: avc, 12: hevc}

// What a tag holds.
const (
	flvOther = iota
	flvHeader
	flvChannels
	flvFrame
)

// flvContents reads the first bytes of a tag, as FLV and Enhanced RTMP define them. Further tracks are flvOther.
func flvContents(k kind, body []byte) int {
	const enhancedSound, aac, enhancedPicture = 9, 10, 0x80
	if len(body) <= 2 {
		return flvOther
	}
	switch high, low := body[0]>>4, body[0]&15; {
	case k == sound && high == enhancedSound:
		return [16]int{0: flvHeader, 1: flvFrame, 4: flvChannels}[low]
	case k == picture && body[0]&enhancedPicture != 0:
		return [16]int{0: flvHeader, 1: flvFrame, 3: flvFrame}[low]
	case k == sound && high == aac, k == picture && flvCodecs[low] != "":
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
		if k == picture {
			s.noteFLVShape(body)
		}
		s.write(k, flvTag(k, s.place(k, stamp, time.Now()), body))
	case flvHeader, flvChannels: // whose timestamps are often zero
		if contents == flvChannels {
			start = t.header
		}
		header := slices.Concat(start, flvTag(k, 0, body))
		if k == picture && len(t.header) > len(start) && !bytes.Equal(header, t.header) { // it may have another size
			s.end(k)
			t.shape = shape{}
		}
		t.header = header
		if t.part != nil {
			s.write(k, flvTag(k, t.last, body))
		}
	}
}

// noteFLVShape looks in a keyframe for a size of its own, which an encoder may send with no new header.
func (s *splitter) noteFLVShape(body []byte) {
	const keyframe, withOffset = 1, 1
	if len(body) < 8 || body[0]>>4&7 != keyframe {
		return
	}
	codec, data := flvCodecs[body[0]&15], body[5:]
	if body[0]&0x80 != 0 {
		codec = string(body[1:5])
	}
	if codec != avc && codec != hevc {
		s.noteShape(shapeOf(codec, data))
		return
	}
	if body[0]&0x8f == 0x80|withOffset {
		data = data[3:]
	}
	var units h264.AVCC
	_ = units.Unmarshal(data) // or ffmpeg says what is wrong
	for _, unit := range units {
		if t, found := &s.tracks[picture], shapeOf(codec, unit); found != (shape{}) {
			if t.shape == (shape{}) && !bytes.Contains(t.header, unit) {
				s.end(picture)
			}
			s.noteShape(found)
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
