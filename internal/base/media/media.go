// Package media holds the packets and frames that every part of a relay passes around.
// They never change once they are handed on, so goroutines share them freely.
package media

import (
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// MaxPayload is the largest RTP payload that a relay carries. Payloads of up to 1,188 bytes
// (a 1,200-byte RTP packet) fit a 1,280-byte path on every link.
const MaxPayload = 1400

// Seq is a sender's RTP sequence number, extended past its wrap. The first packet of a stream's
// incarnation is FirstCycle plus its RTP number, so zero means "none". It never wraps.
type Seq uint32

// FirstCycle is the lowest Seq.
const FirstCycle Seq = 1 << 16

// Kind is protocol.Kind in two bits.
type Kind uint8

// The kinds of source.
const (
	Camera Kind = iota
	Screen
	Microphone
)

// Name is the kind as clients know it.
func (k Kind) Name() protocol.Kind {
	switch k {
	case Screen:
		return protocol.Screen
	case Microphone:
		return protocol.Microphone
	default:
		return protocol.Camera
	}
}

// Codec is a payload format.
type Codec uint8

// The codecs.
const (
	VP8 Codec = iota
	H264
	Opus
)

// LayerSet is a set of layers.
type LayerSet uint8

// AllLayers holds every layer.
const AllLayers LayerSet = 1<<protocol.LayerCount - 1

// Only is the set of just one layer.
func Only(layer protocol.Layer) LayerSet { return 1 << layer }

// Has reports whether layer is in s.
func (s LayerSet) Has(layer protocol.Layer) bool { return s&Only(layer) != 0 }

// SourceKey names a source in the whole cluster. Meeting is a hash: see KeyOf.
type SourceKey struct {
	Meeting uint16
	ID      protocol.SourceID
}

// KeyOf returns the key of a meeting's source.
func KeyOf(meeting string, id protocol.SourceID) SourceKey {
	hash := uint32(2166136261)
	for i := range len(meeting) {
		hash = (hash ^ uint32(meeting[i])) * 16777619
	}
	return SourceKey{Meeting: uint16(hash ^ hash>>16), ID: id}
}

// Header is what relays know of a packet without reading its payload.
type Header struct {
	Source      SourceKey
	Incarnation uint32 // links carry its low 12 bits
	Seq         Seq
	Timestamp   uint32 // RTP
	Layer       protocol.Layer
	Kind        Kind
	Codec       Codec
	First       bool // starts a frame
	Last        bool // ends a frame
	Key         bool // with First: the frame needs no earlier one; on audio, the one before it will not come
	Repeat      bool // its home sends it again, for a sender that rests; links do not carry that
	OffAir      bool // its home had it under a scene that leaves its source out, so it is only ever for the crew
}

// Packet is one RTP payload. One with no payload and neither First nor Last is the sender's
// padding: it only uses up a Seq.
type Packet struct {
	Header
	Payload []byte
	// Arrived is set at a source's home: when the system got it from the sender.
	Arrived mono.Time
}

// Frame is a whole frame whose chain back to a keyframe also arrived whole.
type Frame struct {
	Packets []*Packet // in order, without padding; never empty
	Bytes   int       // of payload
	Ready   mono.Time // when this relay had it whole and in order
	// Previous is the last Seq of the frame before it, if that reached this relay; else zero,
	// which only a keyframe can have.
	Previous Seq
}

// Key reports whether f is a keyframe.
func (f *Frame) Key() bool { return f.Packets[0].Key }

// FirstSeq is the Seq of f's first packet.
func (f *Frame) FirstSeq() Seq { return f.Packets[0].Seq }

// LastSeq is the Seq of f's last packet.
func (f *Frame) LastSeq() Seq { return f.Packets[len(f.Packets)-1].Seq }
