// Package wire lays out the readable part of the packets between relays. It holds no keys.
//
//	every packet  version:3 key id:2 type:3 | link id:16 | counter:24
//	media         link seq:16 | media header (21 bytes) | sealed payload | tag
//	parity        first link seq:16 | count:8 | row:8 | sealed symbol | tag
//	others        sealed body | tag
//
//	media header  meeting:16 source:32 | incarnation:12 layer:2 kind:2 off air:1 codec:2 first last key floor replay |
//	              seq:32 | timestamp:32 | region tickets:24 | detour:1 late:7
//
// Inside a region a sealed payload is followed by relay tickets:64 if it is on a detour, then by padding,
// and by the length of that in 16 bits.
// The readable bytes are authenticated along with the sealed ones. A hello has only the first byte
// of this layout. With a 1,188-byte payload, the largest packet is 1,232 bytes, or 1,240 on a detour.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"trunkline/internal/base/media"
	"trunkline/protocol"
)

// Version is the link protocol's version. Messages have tagged fields, so an addition needs no new one.
const Version = 4

// VersionOf reads the version of a packet that is not empty.
func VersionOf(packet []byte) int { return int(packet[0] >> 5) }

// Sizes, in bytes.
const (
	PrefixSize      = 6
	MediaHeaderSize = 21
	MediaStart      = PrefixSize + 2 // where the media header begins
	FECHeaderSize   = 4
	TagSize         = 12
	DetourSize      = 8
	// MaxDatagram fits a 1,280-byte IPv6 path.
	MaxDatagram = 1232
)

// What the media header has room for.
const (
	MaxRegions         = 24
	MaxRelaysPerRegion = 64
	IncarnationMask    = 1<<12 - 1
)

// MaxPathHops bounds the way of a routed message: through every region, with four links for each.
const MaxPathHops = 4 * MaxRegions

// MaxLate is the longest that a packet may have waited in relays, in all. Then it is of no use, and is dropped.
const MaxLate = 1500 * time.Millisecond

const lateUnit = 16 * time.Millisecond

// Type says what a packet carries.
type Type uint8

// TypeOf reads the type of a packet that is not empty.
func TypeOf(packet []byte) Type { return Type(packet[0] & 7) }

// The packet types.
const (
	Hello    Type = iota // the handshake
	Control              // heartbeats, feedback, routing, demand
	Media                // one packet of one stream
	FEC                  // a combination of two or more media packets; never of only one
	Probe                // padding, to measure capacity
	Datagram             // sessions being saved, from any relay to any other
	WakeUp               // wakes a relay for the urgent packets before it; it says nothing, and is not sealed
	Bundle               // several datagrams, on a trunk
)

// WakeUpPacket returns the one packet of type WakeUp.
func WakeUpPacket() []byte { return append(Prefix{Type: WakeUp}.Append(nil), make([]byte, TagSize)...) }

// Errors of parsing.
var (
	ErrShort   = errors.New("link packet is too short")
	ErrVersion = errors.New("link packet has another protocol version")
	ErrLayer   = errors.New("link packet has an unknown layer")
)

// versionError is an ErrVersion that says which.
type versionError uint8

func (v versionError) Error() string {
	return fmt.Sprintf("%v: %d, and this relay speaks %d", ErrVersion, uint8(v), Version)
}

func (versionError) Unwrap() error { return ErrVersion }

// Prefix starts every packet.
type Prefix struct {
	Type    Type
	KeyID   uint8  // 2 bits
	LinkID  uint16 // chosen by the receiver
	Counter uint32 // the low 24 bits of the sender's count of packets
}

// Append appends p to b.
func (p Prefix) Append(b []byte) []byte {
	return append(b, Version<<5|p.KeyID&3<<3|byte(p.Type), byte(p.LinkID>>8), byte(p.LinkID),
		byte(p.Counter>>16), byte(p.Counter>>8), byte(p.Counter))
}

// ParsePrefix reads the start of a packet.
func ParsePrefix(packet []byte) (Prefix, error) {
	if len(packet) < PrefixSize+TagSize {
		return Prefix{}, ErrShort
	}
	if VersionOf(packet) != Version {
		return Prefix{}, versionError(VersionOf(packet))
	}
	return Prefix{
		Type:    TypeOf(packet),
		KeyID:   packet[0] >> 3 & 3,
		LinkID:  binary.BigEndian.Uint16(packet[1:]),
		Counter: binary.BigEndian.Uint32(packet[2:]) & 0xffffff,
	}, nil
}

// Trail is what differs between the copies of a packet.
type Trail struct {
	Regions       uint32 // a bit for each region that only this copy may enter, as the sending relay numbers them
	Detour        bool   // it has tickets for relays of this region too, after its payload
	ActiveSpeaker bool   // its source was the active speaker
	Replay        bool   // it comes from a cache
	Express       bool   // its meeting is large; each relay judges that for itself, so links do not carry it
	// Late is how long it has waited in sockets and queues. Each relay adds its share, by its own clock.
	Late time.Duration
}

// MediaHeader is the readable part of a media packet.
type MediaHeader struct {
	media.Header
	Trail
}

// Append appends h to b.
func (h *MediaHeader) Append(b []byte) []byte {
	b = binary.BigEndian.AppendUint16(b, h.Source.Meeting)
	b = binary.BigEndian.AppendUint32(b, uint32(h.Source.ID))
	flags := byte(h.Codec) << 5
	if h.OffAir { // release 0e3df26c passes it on as part of the codec
		flags |= 128
	}
	for i, set := range [...]bool{h.Replay, h.ActiveSpeaker, h.Key, h.Last, h.First} {
		if set {
			flags |= 1 << i
		}
	}
	b = binary.BigEndian.AppendUint16(b, uint16(h.Incarnation<<4)|uint16(h.Layer)<<2|uint16(h.Kind))
	b = append(b, flags)
	b = binary.BigEndian.AppendUint32(b, uint32(h.Seq))
	b = binary.BigEndian.AppendUint32(b, h.Timestamp)
	trail := h.Regions<<8 | uint32(min((h.Late+lateUnit/2)/lateUnit, 127))
	if h.Detour {
		trail |= 128
	}
	return binary.BigEndian.AppendUint32(b, trail)
}

// ParseMediaHeader reads the header at the start of b, which in a Media packet is packet[MediaStart:].
func ParseMediaHeader(b []byte) (MediaHeader, error) {
	if len(b) < MediaHeaderSize {
		return MediaHeader{}, ErrShort
	}
	stream, flags, trail := binary.BigEndian.Uint16(b[6:]), b[8], binary.BigEndian.Uint32(b[17:])
	if stream>>2&3 >= protocol.LayerCount {
		return MediaHeader{}, ErrLayer
	}
	return MediaHeader{
		Header: media.Header{
			Source:      media.SourceKey{Meeting: binary.BigEndian.Uint16(b), ID: protocol.SourceID(binary.BigEndian.Uint32(b[2:]))},
			Incarnation: uint32(stream >> 4),
			Layer:       protocol.Layer(stream >> 2 & 3),
			Kind:        media.Kind(stream & 3),
			Codec:       media.Codec(flags >> 5 & 3),
			OffAir:      flags&128 != 0,
			First:       flags&16 != 0,
			Last:        flags&8 != 0,
			Key:         flags&4 != 0,
			Seq:         media.Seq(binary.BigEndian.Uint32(b[9:])),
			Timestamp:   binary.BigEndian.Uint32(b[13:]),
		},
		Trail: Trail{
			ActiveSpeaker: flags&2 != 0,
			Replay:        flags&1 != 0,
			Regions:       trail >> 8,
			Detour:        trail&128 != 0,
			Late:          time.Duration(trail&127) * lateUnit,
		},
	}, nil
}

// FECHeader says which media packets an FEC packet combines.
type FECHeader struct {
	First uint16 // link seq
	Count uint8
	Row   uint8 // picks the coefficients
}

// Append appends h to b.
func (h FECHeader) Append(b []byte) []byte {
	return append(b, byte(h.First>>8), byte(h.First), h.Count, h.Row)
}

// ParseFECHeader reads the header at the start of b, which in an FEC packet is packet[PrefixSize:].
func ParseFECHeader(b []byte) (FECHeader, error) {
	if len(b) < FECHeaderSize {
		return FECHeader{}, ErrShort
	}
	return FECHeader{First: binary.BigEndian.Uint16(b), Count: b[2], Row: b[3]}, nil
}
