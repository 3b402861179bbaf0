package synth

import (
	"encoding/binary"
	"math/bits"

	"trunkline/protocol"
)

// The payload descriptor of RFC 7741.
const (
	descriptorSize   = 6 // as written here: with a 15-bit picture id and a temporal layer
	extended         = 0x80
	startOfPartition = 0x10
	hasPictureID     = 0x80
	hasTL0Index      = 0x40
	hasLayerOrKey    = 0x30
	longPictureID    = 0x80
	hasLayer         = 0x20
	layerShift       = 6
	layerSync        = 0x20
)

// VP8's boolean decoder reads zero bytes as the first choice of every tree: no filter, no updated
// probabilities, DC prediction and no coefficients. So a frame header and two partitions of zeros
// are a valid grey picture (RFC 6386). The partitions are long enough for nine macroblocks.
const (
	keyHeaderSize  = 10
	modePartition  = 40
	tokenPartition = 24
	pictureSize    = keyHeaderSize + modePartition + tokenPartition
	interFrame     = 1
	showFrame      = 1 << 4
	macroblock     = 16
)

// Side is the width and height in pixels of a layer's picture, by which a browser can tell layers apart.
func Side(layer protocol.Layer) int { return macroblock * (int(layer) + 1) }

// place is a frame's in a pattern of temporal layers. Bit n of needs says that it is predicted from the frame n+1 before it.
type place struct{ level, needs uint8 }

// patterns are libwebrtc's for one, two and three temporal layers, from a keyframe on. A frame needs the latest of each
// layer up to its own, which is the most that its descriptor allows. The first of each higher layer needs only the lowest.
var patterns = [][]place{
	{{0, 0b1}},
	{{0, 0b10}, {1, 0b1}, {0, 0b10}, {1, 0b11}},
	{{0, 0b1000}, {2, 0b1}, {1, 0b10}, {2, 0b111}, {0, 0b1000}, {2, 0b111}, {1, 0b1010}, {2, 0b111}},
}

func putDescriptor(payload []byte, frame uint32, baseFrames uint8, at place, first bool) {
	payload[0], payload[1], payload[4], payload[5] = extended, hasPictureID|hasTL0Index|hasLayer, baseFrames, at.level<<layerShift
	if at.level > 0 && bits.OnesCount8(at.needs) == 1 {
		payload[5] |= layerSync
	}
	if first {
		payload[0] |= startOfPartition
	}
	binary.BigEndian.PutUint16(payload[2:], uint16(frame)|longPictureID<<8)
}

// descriptorLength reads a descriptor from a payload of at least three bytes.
func descriptorLength(payload []byte) int {
	if payload[0]&extended == 0 {
		return 1
	}
	length, present := 2, payload[1]
	if present&hasPictureID != 0 {
		length += 1 + int(payload[2]/longPictureID)
	}
	if present&hasTL0Index != 0 {
		length++
	}
	if present&hasLayerOrKey != 0 {
		length++
	}
	return length
}

// putPicture writes a whole VP8 frame at the start of body. Decoders ignore what follows it.
func putPicture(body []byte, layer protocol.Layer, key bool) {
	clear(body[:pictureSize])
	binary.LittleEndian.PutUint16(body, modePartition<<5|showFrame)
	if !key {
		body[0] |= interFrame
		return
	}
	copy(body[3:], "\x9d\x01\x2a")
	binary.LittleEndian.PutUint16(body[6:], uint16(Side(layer)))
	binary.LittleEndian.PutUint16(body[8:], uint16(Side(layer)))
}
