// Package receive turns the RTP that a client gets into ordered packets and decodable frames, and
// writes the feedback for it. It does no I/O. A Playout lasts for the whole session, and a
// Receiver for one connection.
package receive

import (
	"trunkline/internal/base/media"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// Packet is one RTP packet of a source. It and its Payload are valid only during a hook's call.
type Packet struct {
	// Payload is without RTP padding, and without the original sequence number of a repair.
	Payload []byte
	// At is when it arrived or, once it is handed up, when all before it had arrived or been given up.
	At        mono.Time
	Source    protocol.SourceID
	Origin    protocol.Origin
	Timestamp uint32 // RTP, as the relay rewrote it for the slot
	Date      uint32 // of sound: the Timestamp of the picture that was captured with it, or zero
	Slot      int
	Seq       uint16 // in the slot; for a repair, that of the original
	Codec     media.Codec
	Level     media.Level          // of sound
	Copy      protocol.Copy        // with Last
	Colour    protocol.ColourSpace // likewise
	First     bool                 // starts a frame
	Last      bool                 // ends a frame
	Key       bool                 // with First: the frame needs no earlier one
	Repair    bool                 // came as RTX
	Padding   bool                 // holds no media; only At, Slot, Seq and Repair are set
	// Decodable is set when it is handed up: nothing is missing between a keyframe and this packet.
	Decodable bool
}

// Frame describes a frame that came whole, as did all of its stream back to a keyframe. Its
// packets were the last ones of its stream to be handed up.
type Frame struct {
	// Last is its final packet, which has the source, layer, codec, timestamp and time.
	Last *Packet
	Key  bool
}

// Hooks are called as media comes in. Any may be nil. None may keep its argument.
type Hooks struct {
	// Packet hands up each stream's packets at most once and in order, across connections too.
	Packet func(*Packet)
	// Frame hands up a decodable frame, right after its last Packet.
	Frame func(*Frame)
	// Arrival sees every decrypted RTP packet before reordering and dedupe: repairs and padding too.
	Arrival func(*Packet)
	// Sound hands up each voice's packets at most once and in order. The hooks above see only video.
	Sound func(*Packet)
	// NACK sees each request for a slot's packet, retries included.
	NACK func(slot int, seq uint16)
	// Missed sees each number that transport-wide feedback names as not received. slot is the connection's first.
	Missed func(slot int, number uint16)
}
