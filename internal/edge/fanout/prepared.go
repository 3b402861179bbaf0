package fanout

import (
	"slices"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/cursor"
	"trunkline/internal/edge/rewrite"
	"trunkline/internal/edge/transport"
	"trunkline/internal/sys/prefetch"
	"trunkline/internal/webrtc/codec"
	"trunkline/protocol"
)

// Prepared is a layer's newest frames, the oldest first, laid out once for all who watch it. Flushes are seldom further apart
// than that. A viewer only sets its own counters in each payload, which is encrypted from there. The zero value is empty.
type Prepared [3]preparedFrame

type preparedFrame struct {
	frame    *media.Frame
	packets  []prepared
	payloads []byte
}

// prepared is what all viewers get alike of a packet.
type prepared struct {
	// payload is rewritten, and has room for padding. It is nil unless the packet is of a preparedFrame.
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
	f := &p[copy(p[:], p[1:])]
	*f = preparedFrame{frame, oldest.packets[:0], slices.Grow(oldest.payloads[:0], frame.Bytes+len(frame.Packets)*(1+transport.MaxPadding))}
	room := f.payloads
	for _, packet := range frame.Packets {
		next := read(packet)
		payload, _ := codec.Detach(packet)
		next.descriptor = rewrite.DescriptorOf(packet)
		next.payload = next.descriptor.Rewrite(room, payload, 0, 0)
		end := len(next.payload) + transport.MaxPadding
		f.packets, room = append(f.packets, next), room[end:end]
	}
}

// packet returns the ith of a frame, or nil if that has not been prepared.
func (p *Prepared) packet(frame *media.Frame, i int) *prepared {
	for f := len(p) - 1; f >= 0; f-- {
		if p[f].frame == frame {
			return &p[f].packets[i]
		}
	}
	return nil
}

// Prefetch starts to load the newest frame.
func (p *Prepared) Prefetch() { prefetch.Slice(p[len(p)-1].packets) }
