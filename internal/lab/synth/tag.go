// Package synth makes the lab's media: VP8 packets that a relay takes for a camera's and a browser
// decodes, and that tell a receiver exactly what they are.
//
//	payload  VP8 descriptor | body | checksum of the body:32
//	body     a small VP8 frame (first packet only) | random filler | tag
//	tag      sender:32 source:32 seq:32 frame:32 captured:64 index:16 count:16 body length:16 key:1 needs:4 layer:3
//
// The checksum leaves out the descriptor, because a relay rewrites its counters.
package synth

import (
	"encoding/binary"
	"errors"

	"github.com/zeebo/xxh3"

	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	tagSize      = 31
	checksumSize = 4
	keyFlag      = 0x80
	needsShift   = 3
	layerMask    = 1<<needsShift - 1
)

// ErrDamaged is the error for a payload that is not as a sender made it.
var ErrDamaged = errors.New("synthetic payload is damaged")

func checksum(data []byte) uint32 { return uint32(xxh3.Hash(data)) }

// Tag says what a packet is.
type Tag struct {
	Sender   int // the lab's number for the sender
	Source   protocol.SourceID
	Layer    protocol.Layer
	Seq      uint32 // counts the layer's packets from 1, over all of the sender's connections
	Frame    uint32
	Captured mono.Time
	Index    int // of this packet in its frame
	Count    int // of packets in the frame
	Key      bool
	// Needs is the frames that this one is predicted from: bit n is the frame n+1 before it.
	Needs uint8
}

// Last reports whether the packet ends its frame.
func (t *Tag) Last() bool { return t.Index == t.Count-1 }

// seal writes the tag and the checksum over the end of a payload.
func (t *Tag) seal(payload []byte) {
	body := payload[descriptorSize : len(payload)-checksumSize]
	tag := body[len(body)-tagSize:]
	binary.BigEndian.PutUint32(tag, uint32(t.Sender))
	binary.BigEndian.PutUint32(tag[4:], uint32(t.Source))
	binary.BigEndian.PutUint32(tag[8:], t.Seq)
	binary.BigEndian.PutUint32(tag[12:], t.Frame)
	binary.BigEndian.PutUint64(tag[16:], uint64(t.Captured))
	binary.BigEndian.PutUint16(tag[24:], uint16(t.Index))
	binary.BigEndian.PutUint16(tag[26:], uint16(t.Count))
	binary.BigEndian.PutUint16(tag[28:], uint16(len(body)))
	tag[30] = t.Needs<<needsShift | byte(t.Layer)
	if t.Key {
		tag[30] |= keyFlag
	}
	binary.BigEndian.PutUint32(payload[len(payload)-checksumSize:], checksum(body))
}

// Read checks an RTP payload and fills t from it.
func (t *Tag) Read(payload []byte) error {
	end := len(payload) - checksumSize
	if end <= tagSize {
		return ErrDamaged
	}
	tag := payload[end-tagSize : end]
	start := end - int(binary.BigEndian.Uint16(tag[28:]))
	if start < 1 || start > end-tagSize || start != descriptorLength(payload) ||
		checksum(payload[start:end]) != binary.BigEndian.Uint32(payload[end:]) {
		return ErrDamaged
	}
	if err := t.ReadEnd(payload); err != nil || (payload[0]&startOfPartition != 0) != (t.Index == 0) {
		return ErrDamaged
	}
	return nil
}

// ReadEnd fills t from the last bytes of a payload or of a whole frame, with no checksum.
func (t *Tag) ReadEnd(end []byte) error {
	if len(end) < tagSize+checksumSize {
		return ErrDamaged
	}
	tag := end[len(end)-tagSize-checksumSize:]
	t.Sender = int(binary.BigEndian.Uint32(tag))
	t.Source = protocol.SourceID(binary.BigEndian.Uint32(tag[4:]))
	t.Seq = binary.BigEndian.Uint32(tag[8:])
	t.Frame = binary.BigEndian.Uint32(tag[12:])
	t.Captured = mono.Time(binary.BigEndian.Uint64(tag[16:]))
	t.Index = int(binary.BigEndian.Uint16(tag[24:]))
	t.Count = int(binary.BigEndian.Uint16(tag[26:]))
	t.Layer, t.Needs, t.Key = protocol.Layer(tag[30]&layerMask), tag[30]&^keyFlag>>needsShift, tag[30]&keyFlag != 0
	if t.Layer >= protocol.LayerCount {
		return ErrDamaged
	}
	return nil
}
