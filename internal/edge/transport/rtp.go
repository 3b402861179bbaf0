package transport

import (
	"encoding/binary"

	"github.com/pion/rtp"
)

// Sizes on the wire.
const (
	// MaxDatagram is the UDP payload that fits a 1,280-byte IPv6 path.
	MaxDatagram = 1232
	// MaxPadding is the most that fits at the end of a packet. More goes into its header extension.
	MaxPadding = 255
	// FixedHeader has one CSRC.
	FixedHeader = 16
	// RTXPrefix is the original sequence number that opens a resend's payload.
	RTXPrefix = 2
	// NetworkHeaders is what IPv4 and UDP add to a packet.
	NetworkHeaders = 28
	// HeaderShare is what headers add to a layer's payload on an access link: about 70 bytes a packet.
	HeaderShare = 1.08
)

// Fields of an RTP header (RFC 3550, RFC 8285).
const (
	RTPVersion       = 0x80
	paddingBit       = 0x20
	ExtensionBit     = 0x10
	MarkerBit        = 0x80
	OneByteExtension = 0xbede
)

// Zeros is for padding. Nothing writes to it.
var Zeros [MaxDatagram]byte

// Extension returns the value of a header extension, or nil. An id of zero was not negotiated.
func Extension(packet *rtp.Packet, id uint8) []byte {
	if id == 0 {
		return nil
	}
	return packet.GetExtension(id)
}

// AllowedPadding is the padding that is wanted for a packet of a size, or none: it must stay within every path,
// and only one that has a header extension can hold more than MaxPadding.
func AllowedPadding(size, wanted int, extended bool) int {
	if size+wanted > MaxDatagram || wanted > MaxPadding && !extended {
		return 0
	}
	return wanted
}

// Go's AES-GCM seals so many bytes at once, and takes as long for a quarter of that in a remainder.
const sealStride = 128

// EndExtension sets the length of the extension that a header ends with. It first fills that with most of the padding
// (RFC 8285, section 4.1), since a header is not encrypted. It returns the rest, which makes a payload of a size cheaper to seal if it can.
func EndExtension(header []byte, payloadSize, padding int) ([]byte, int) {
	rest := padding & 3
	if fill := -payloadSize & (sealStride - 1); payloadSize == 0 && padding <= MaxPadding {
		rest = padding
	} else if fill <= padding && fill&3 == rest {
		rest = fill
	}
	if padding > rest {
		header = append(header, Zeros[:padding-rest]...)
	}
	binary.BigEndian.PutUint16(header[FixedHeader+2:], uint16((len(header)-FixedHeader)/4-1))
	return header, rest
}

// AppendPadding ends a payload with up to MaxPadding bytes, and says so in its header.
func AppendPadding(header, payload []byte, padding int) []byte {
	if padding == 0 {
		return payload
	}
	header[0] |= paddingBit
	return append(append(payload, Zeros[:padding-1]...), byte(padding))
}
