package fanout

import (
	"encoding/binary"
	"slices"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/transport"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/codec"
	"trunkline/protocol"
)

const (
	usualHeader   = transport.FixedHeader + 12 // with a transport-wide number and an origin
	colourElement = 8                          // the colour-space extension, padded to whole words
	byteElement   = 4                          // an extension of one byte, likewise
	codecCount    = int(media.Opus) + 1
)

// wireFormat is how one viewer's packets are written.
type wireFormat struct {
	formats             [codecCount]transport.Format
	transportCC, origin uint8
	colour, orientation uint8
	copy                uint8 // only with origin
	headerLen           int   // of a packet of media
	overhead            int   // of SRTP
}

func newWireFormat(down transport.Formats) wireFormat {
	w := wireFormat{formats: byCodec(down.Codecs), transportCC: down.TransportCC, origin: down.Origin, colour: down.Colour, orientation: down.Orientation, headerLen: transport.FixedHeader}
	if w.origin != 0 {
		w.headerLen, w.copy = usualHeader, down.Copy
	} else if w.transportCC|w.colour|w.orientation != 0 {
		w.headerLen += 8
	}
	return w
}

// byCodec returns the first format of each codec of video.
func byCodec(list []transport.Format) (formats [codecCount]transport.Format) {
	for _, format := range slices.Backward(list) {
		if format.Codec < media.Opus {
			formats[format.Codec] = format
		}
	}
	return formats
}

// extends reports whether packets of video have a header extension.
func (w *wireFormat) extends() bool { return w.headerLen > transport.FixedHeader }

// size is the length of a record's packet of media on the wire, before any padding.
func (w *wireFormat) size(r *record) int {
	if !codec.IsNoted(r.packet) {
		return w.headerLen + len(r.packet.Payload) + r.descriptor.Growth() + w.overhead
	}
	payload, notes := codec.Detach(r.packet)
	size := w.headerLen + len(payload) + r.descriptor.Growth() + w.overhead
	if notes.Colour != nil && w.colour != 0 {
		size += colourElement
	}
	if notes.Orientation != 0 && w.orientation != 0 {
		size += byteElement
	}
	if notes.Copy != protocol.NoCopy && w.copy != 0 {
		size += byteElement
	}
	return size
}

// send numbers a new packet, remembers it and sends it. original is the number that a resend repeats.
func (w *Writer) send(now mono.Time, s *Stream, r *record, from *prepared, original uint16) int {
	r.at, r.stream = now, s.index
	if r.flags&onRTX != 0 {
		r.seq = s.rtxSeq
		s.rtxSeq++
	} else {
		r.seq = s.seq
		s.seq++
		s.packets++
	}
	r.flags &^= unnumbered
	if w.PausesTWCC {
		r.flags |= unnumbered
	}
	number := w.history.add(r)
	w.pause.note(number, w.PausesTWCC)
	bytes := w.write(s, r, from, number, original)
	w.VideoBytes += bytes
	if w.HasTWCC() && !w.PausesTWCC {
		w.meter.Sent(now, number, bytes)
	}
	return bytes
}

// write builds a record's packet, hands it to the link, and returns its size.
func (w *Writer) write(s *Stream, r *record, from *prepared, number, original uint16) int {
	wire, format := &w.wire, s.formats[from.codec]
	hasMedia, payload, size, padding := r.flags&empty == 0, from.payload, len(from.payload), int(r.padding)
	if hasMedia && from.payload == nil {
		payload, _ = codec.Detach(r.packet)
		size = len(payload) + r.descriptor.Growth()
	}
	packet := w.conn.Link.Buffer()[:usualHeader]
	second, ssrc := format.PayloadType, s.SSRC
	if r.flags&onRTX != 0 {
		second, ssrc = format.RTX, s.RTX
	}
	if hasMedia && from.last {
		second |= transport.MarkerBit
	}
	binary.BigEndian.PutUint64(packet, (transport.RTPVersion|1)<<56|uint64(second)<<48|uint64(r.seq)<<32|uint64(r.timestamp))
	binary.BigEndian.PutUint64(packet[8:], uint64(ssrc)<<32|uint64(from.source))

	if withOrigin := hasMedia && wire.origin != 0; withOrigin || wire.transportCC|wire.colour|wire.orientation != 0 {
		packet[0] |= transport.ExtensionBit
		elements, length := uint64(0), usualHeader-4
		if withOrigin {
			elements, length = uint64(wire.origin<<4|3)<<56|uint64(from.origin)<<24, usualHeader
		}
		if wire.transportCC != 0 && r.flags&unnumbered == 0 {
			elements = uint64(wire.transportCC<<4|1)<<56 | uint64(number)<<40 | elements>>24
		}
		binary.BigEndian.PutUint16(packet[transport.FixedHeader:], transport.OneByteExtension)
		binary.BigEndian.PutUint64(packet[transport.FixedHeader+4:], elements)
		packet = packet[:length]
		if hasMedia && from.noted {
			packet = wire.appendNotes(packet, r.packet)
		}
		packet, padding = transport.EndExtension(packet, size, padding)
	} else {
		packet = packet[:transport.FixedHeader]
	}

	switch own := packet[len(packet):]; {
	case from.payload != nil:
		r.descriptor.SetCounters(payload, r.pictureID, r.tl0)
	case !hasMedia:
		payload = own
	case r.flags&onRTX != 0:
		payload = r.descriptor.Rewrite(binary.BigEndian.AppendUint16(own, original), payload, r.pictureID, r.tl0)
	default:
		payload = r.descriptor.Rewrite(own, payload, r.pictureID, r.tl0)
	}
	payload = transport.AppendPadding(packet, payload, padding)
	w.conn.Link.SendRTP(packet, payload)
	return len(packet) + len(payload) + wire.overhead + transport.NetworkHeaders
}

// appendNotes appends the header extensions for a packet's notes.
func (w *wireFormat) appendNotes(header []byte, from *media.Packet) []byte {
	_, notes := codec.Detach(from)
	if notes.Colour != nil && w.colour != 0 {
		header = append(append(header, 0, 0, 0, w.colour<<4|(codec.ColourSize-1)), notes.Colour...)
	}
	if notes.Orientation != 0 && w.orientation != 0 {
		header = append(header, 0, 0, w.orientation<<4, notes.Orientation)
	}
	if notes.Copy != protocol.NoCopy && w.copy != 0 {
		header = append(header, 0, 0, w.copy<<4, byte(notes.Copy))
	}
	return header
}
