package codec

import (
	"slices"

	"trunkline/internal/base/media"
)

// VP8 cannot state its colour space, so a sender puts that into a header extension on the last
// packet of each keyframe. Between relays it follows that packet's payload, and a reserved bit of
// the descriptor says so.
const (
	// ColourSize is that of the extension's primaries, transfer, matrix and range.
	ColourSize  = 4
	vp8Coloured = 0x40
)

// AttachColour returns a sender's payload as relays carry it, given the packet's colour-space
// extension or nil. It does not change payload.
func AttachColour(format media.Codec, payload, colour []byte) []byte {
	switch {
	case format != media.VP8 || len(payload) == 0:
	case len(colour) >= ColourSize && len(payload)+ColourSize <= media.MaxPayload:
		payload = slices.Concat(payload, colour[:ColourSize])
		payload[0] |= vp8Coloured
	case payload[0]&vp8Coloured != 0:
		payload = slices.Clone(payload)
		payload[0] &^= vp8Coloured
	}
	return payload
}

// DetachColour splits what AttachColour has joined. VP8.Rewrite clears the bit.
func DetachColour(packet *media.Packet) (payload, colour []byte) {
	end := len(packet.Payload) - ColourSize
	if packet.Codec != media.VP8 || end <= 0 || packet.Payload[0]&vp8Coloured == 0 {
		return packet.Payload, nil
	}
	if _, ok := ParseVP8(packet.Payload[:end]); !ok {
		return packet.Payload, nil
	}
	return packet.Payload[:end], packet.Payload[end:]
}
