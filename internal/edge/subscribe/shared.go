package subscribe

import (
	"slices"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/cursor"
	"trunkline/internal/edge/rewrite"
	"trunkline/internal/edge/transport"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/codec"
	"trunkline/protocol"
)

// Nearly every frame that is sent is one of its stream's newest, and follows the last on a line with room. Such a frame is read
// once for all who watch it, and laid out for sending. A viewer then only sets its own counters in each payload, which is sealed from there.

// sharedFrames are a stream's newest, the oldest first. Flushes are seldom further apart than that.
type sharedFrames [3]sharedFrame

type sharedFrame struct {
	previous, last media.Seq
	timestamp      uint32
	octets         uint16 // of the packets' payloads
	countsTL0      bool
	parcels        []parcel
	payloads       []byte
}

// parcel is what all viewers get alike of a packet.
type parcel struct {
	packet *media.Packet
	// payload is rewritten, and has room for padding. It is nil unless the packet is of a sharedFrame.
	payload     []byte
	source      protocol.SourceID
	origin      protocol.Origin
	descriptor  codec.VP8
	codec       media.Codec
	last, noted bool
}

func parcelOf(packet *media.Packet) parcel {
	return parcel{packet: packet, source: packet.Source.ID, origin: cursor.OriginOf(packet), codec: packet.Codec, last: packet.Last, noted: codec.IsNoted(packet)}
}

// share lays a new frame out, unless it is of a kind that needs a slot's care.
func (src *Source) share(st *stream, frame *media.Frame) {
	if frame.Key() || frame.Bytes >= feed.LargeFrame || src.MayRest() {
		return
	}
	oldest, first := st.shared[0], frame.Packets[0]
	f := &st.shared[copy(st.shared[:], st.shared[1:])]
	*f = sharedFrame{
		previous: frame.Previous, last: frame.LastSeq(), timestamp: first.Timestamp, octets: uint16(frame.Bytes), countsTL0: rewrite.DescriptorOf(first).CountsTL0(first.Payload),
		parcels: oldest.parcels[:0], payloads: slices.Grow(oldest.payloads[:0], frame.Bytes+len(frame.Packets)*(1+transport.MaxPadding)),
	}
	clear(oldest.parcels)
	room := f.payloads
	for _, packet := range frame.Packets {
		p := parcelOf(packet)
		payload, _ := codec.Detach(packet)
		p.descriptor = rewrite.DescriptorOf(packet)
		p.payload = p.descriptor.Rewrite(room, payload, 0, 0)
		end := len(p.payload) + transport.MaxPadding
		f.parcels, room = append(f.parcels, p), room[end:end]
	}
}

// gatherShared adds the shared frames that a slot can simply go on with to the batch. It leaves all as gatherFrame would.
func (sub *Subscriber) gatherShared(now mono.Time, s *slot, b *batch) {
	if s.Playing != s.target || !s.Steady() || s.packets == 0 || sub.clogged || !sub.mile.opening.over {
		return
	}
	frames := &s.source.streams[s.Playing].shared
	for i := range frames {
		f := &frames[i]
		if f.previous != s.Last {
			continue
		}
		if s.hasHadItsFrame(now) || !sub.mile.clearFor(now, int(f.octets)+len(f.parcels)*mostHeaders) {
			return
		}
		s.Last, s.frameAt, s.fallback, s.parting, s.Flat = f.last, now, false, false, false
		s.shortfall.NoteFrame(now, false, s.playsDue())
		s.Advance(now, f.timestamp, false, f.countsTL0)
		for j := range f.parcels {
			p, q := &f.parcels[j], b.add(s)
			q.parcel, q.packet, q.descriptor, q.size = p, p.packet, p.descriptor, sub.wire.headerLen+len(p.payload)+sub.wire.overhead
			if p.noted {
				q.size = sub.wire.size(&q.record)
			}
			sub.noteGathered(now, s, q)
		}
		s.cursor[s.Playing] = cursor.Position{Origin: f.parcels[len(f.parcels)-1].origin, At: now}
		s.finish(now, int(f.octets), s.Playing)
	}
}
