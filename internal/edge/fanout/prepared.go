package fanout

import (
	"slices"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/cursor"
	"trunkline/internal/edge/rewrite"
	"trunkline/internal/edge/switching"
	"trunkline/internal/edge/transport"
	"trunkline/internal/webrtc/codec"
	"trunkline/protocol"
)

// Prepared is a layer's newest frames, the oldest first, laid out once for all who watch it. Flushes are seldom further apart
// than that. A viewer only sets its own counters in each payload, which is encrypted from there. The zero value is empty.
type Prepared [switching.Near]PreparedFrame

// PreparedFrame is all that sending a frame reads, side by side.
type PreparedFrame struct {
	media.Frame
	Last media.Seq
	Head switching.Head
	Tail *media.Packet

	original *media.Frame
	packets  []prepared
	payloads []byte // empty, with room for the next frame here
	size     int    // of the payloads, as rewritten
	noted    bool   // the headers' length differs from packet to packet
}

// prepared is what all viewers get alike of a packet.
type prepared struct {
	// payload is rewritten, and has room for padding. It is nil unless the packet is of a PreparedFrame.
	payload     []byte
	source      protocol.SourceID
	origin      protocol.Origin
	descriptor  codec.VP8
	codec       media.Codec
	last, noted bool
}

func read(packet *media.Packet) prepared {
	return prepared{source: packet.Source.ID, origin: cursor.OriginOf(packet), codec: packet.Codec, last: packet.Last, noted: codec.IsNoted(packet)}
}

// Add lays a frame out in place of the oldest. It must not be one that a Stream sends as Flat.
func (p *Prepared) Add(frame *media.Frame) {
	oldest := p[0]
	clear(oldest.packets) // those beyond the next frame's would pin their room
	f := &p[copy(p[:], p[1:])]
	*f = PreparedFrame{
		Frame: *frame, Last: frame.LastSeq(), Head: switching.HeadOf(frame), Tail: frame.Packets[len(frame.Packets)-1], original: frame,
		packets: oldest.packets[:0], payloads: oldest.payloads,
	}
	room := slices.Grow(f.payloads, frame.Bytes+len(frame.Packets)*(1+transport.MaxPadding))
	if !frame.Key() { // or each place would come to hold a keyframe's room
		f.payloads = room
	}
	for _, packet := range frame.Packets {
		next := read(packet)
		payload, _ := codec.Detach(packet)
		next.descriptor = rewrite.DescriptorOf(packet)
		next.payload = next.descriptor.Rewrite(room, payload, 0, 0)
		end := len(next.payload) + transport.MaxPadding
		f.packets, room = append(f.packets, next), room[end:end]
		f.size, f.noted = f.size+len(next.payload), f.noted || next.noted
	}
}

// After returns the frame that follows the one that ends at last, or nil.
func (p *Prepared) After(last media.Seq) *PreparedFrame {
	for i := len(p) - 1; i >= 0; i-- {
		if f := &p[i]; f.Previous == last && f.original != nil {
			return f
		}
	}
	return nil
}

// packet returns the ith of a frame, or nil if that has not been prepared.
func (p *Prepared) packet(frame *media.Frame, i int) *prepared {
	for f := len(p) - 1; f >= 0; f-- {
		if p[f].original == frame {
			return &p[f].packets[i]
		}
	}
	return nil
}

// Size is that of a frame's packets, before any padding.
func (w *Writer) Size(f *PreparedFrame) int {
	if !f.noted {
		return f.size + len(f.packets)*(w.wire.headerLen+w.wire.overhead+transport.NetworkHeaders)
	}
	size := 0
	for i, packet := range f.Packets {
		size += w.wire.size(&record{packet: packet, descriptor: f.packets[i].descriptor}) + transport.NetworkHeaders
	}
	return size
}
