package receive

import (
	"bytes"
	"encoding/binary"

	"trunkline/protocol"
)

// rtpView is the parts of an RTP packet (RFC 3550) that a client uses. It is parsed by hand
// because this runs for every packet, and pion/rtp's Header keeps slices.
type rtpView struct {
	payload                       []byte
	timestamp, ssrc, csrc, origin uint32
	date                          uint32 // the capture time, as a timestamp of video
	seq, transportSeq             uint16
	payloadType                   uint8
	levelID, level                uint8 // of the audio level extension; set the id before parse
	copyID, copy                  uint8 // likewise
	dateID, colourID              uint8
	colour                        protocol.ColourSpace
	marker                        bool
	hasOrigin, hasTransportSeq    bool
}

const (
	fixedHeader       = 12
	videoRate         = 90000
	oneByteExtensions = 0xbede // RFC 8285; a client does not offer the two-byte form
)

// parse reports false for a malformed packet.
func (v *rtpView) parse(data []byte, originID, transportSeqID uint8) bool {
	if len(data) < fixedHeader || data[0]>>6 != 2 {
		return false
	}
	v.marker, v.payloadType = data[1]&0x80 != 0, data[1]&0x7f
	v.seq = binary.BigEndian.Uint16(data[2:])
	v.timestamp = binary.BigEndian.Uint32(data[4:])
	v.ssrc = binary.BigEndian.Uint32(data[8:])
	start, end := fixedHeader+4*int(data[0]&0x0f), len(data)
	if start > end {
		return false
	}
	if start > fixedHeader {
		v.csrc = binary.BigEndian.Uint32(data[fixedHeader:])
	}
	if data[0]&0x10 != 0 {
		if start+4 > end {
			return false
		}
		block := data[start:]
		size := 4 + 4*int(binary.BigEndian.Uint16(block[2:]))
		if size > len(block) {
			return false
		}
		if binary.BigEndian.Uint16(block) == oneByteExtensions {
			v.parseExtensions(block[4:size], originID, transportSeqID)
		}
		start += size
	}
	if data[0]&0x20 != 0 {
		end -= int(data[end-1])
	}
	if start > end {
		return false
	}
	v.payload = data[start:end]
	return true
}

func (v *rtpView) parseExtensions(block []byte, originID, transportSeqID uint8) {
	const filler, stop = 0, 15
	for len(block) > 0 {
		if block[0] == filler && len(block) > 3 && bytes.Count(block, []byte{filler}) == len(block) { // a relay may pad with hundreds
			return
		}
		id, size := block[0]>>4, int(block[0]&0x0f)+1
		block = block[1:]
		if id == filler {
			continue
		}
		if id == stop || size > len(block) {
			return
		}
		switch {
		case id == originID && size == 4:
			v.origin, v.hasOrigin = binary.BigEndian.Uint32(block), true
		case id == transportSeqID && size == 2:
			v.transportSeq, v.hasTransportSeq = binary.BigEndian.Uint16(block), true
		case id == v.copyID:
			v.copy = block[0]
		case id == v.colourID && size >= len(v.colour):
			v.colour = protocol.ColourSpace(block)
		case id == v.dateID && size >= 8:
			v.date = uint32(binary.BigEndian.Uint64(block) >> 16 * videoRate >> 16)
		case id == v.levelID:
			v.level = block[0]
		}
		block = block[size:]
	}
}
