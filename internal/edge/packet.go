package edge

import (
	"encoding/binary"

	"trunkline/internal/base/media"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/codec"
	"trunkline/protocol"
)

const (
	// maxDatagram is the UDP payload that fits a 1,280-byte IPv6 path.
	maxDatagram = 1232
	// maxPadding is the most that fits at the end of a packet. More goes into its header extension.
	maxPadding = 255

	fixedHeader      = 16 // with one CSRC
	rtpVersion       = 0x80
	rtpPadding       = 0x20
	rtpExtension     = 0x10
	rtpMarker        = 0x80
	oneByteExtension = 0xbede
	colourElement    = 8 // the colour-space extension, padded to whole words
	byteElement      = 4 // an extension of one byte, likewise
	codecCount       = int(media.Opus) + 1
)

var zeros [maxDatagram]byte

// wireFormat is how one client's packets are written.
type wireFormat struct {
	formats             [codecCount]Format
	carried             [codecCount]bool
	transportCC, origin uint8
	colour, orientation uint8
	copy                uint8 // only with origin
	headerLen           int   // of a packet of media
	overhead            int   // of SRTP
}

func newWireFormat(down Formats) wireFormat {
	w := wireFormat{transportCC: down.TransportCC, origin: down.Origin, colour: down.Colour, orientation: down.Orientation, headerLen: fixedHeader}
	for _, format := range down.Codecs {
		if format.Codec < media.Opus && !w.carried[format.Codec] {
			w.formats[format.Codec], w.carried[format.Codec] = format, true
		}
	}
	if w.origin != 0 {
		w.headerLen, w.copy = w.headerLen+12, down.Copy
	} else if w.transportCC|w.colour|w.orientation != 0 {
		w.headerLen += 8
	}
	return w
}

func (w *wireFormat) carries(format media.Codec) bool {
	return int(format) < codecCount && w.carried[format]
}

// format is the one in which the slot is sent a codec, or zero if its section has none.
func (s *slot) format(of media.Codec) Format {
	if s.Formats == nil {
		return s.client.wire.formats[of]
	}
	for _, format := range s.Formats {
		if format.Codec == of {
			return format
		}
	}
	return Format{}
}

// extends reports whether packets of video have a header extension.
func (w *wireFormat) extends() bool { return w.headerLen > fixedHeader }

// allowedPadding is the padding that is wanted for a packet of a size, or none: it must stay within every path,
// and only one that has a header extension can hold more than maxPadding.
func allowedPadding(size, wanted int, extended bool) int {
	if size+wanted > maxDatagram || wanted > maxPadding && !extended {
		return 0
	}
	return wanted
}

// size is the length of a record's packet of media on the wire, before any padding.
func (w *wireFormat) size(r *record) int {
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
func (c *Client) send(now mono.Time, s *slot, r *record, original uint16) int {
	r.at, r.slot = now, s.number
	if r.flags&onRTX != 0 {
		r.seq = s.rtxSeq
		s.rtxSeq++
	} else {
		r.seq = s.seq
		s.seq++
		s.packets++
	}
	r.flags &^= unnumbered
	if c.mile.resting {
		r.flags |= unnumbered
	}
	number := c.history.add(r)
	bytes := c.write(s, r, number, original)
	c.mile.rehearsal.owed -= bytes
	if c.wire.transportCC != 0 && !c.mile.resting {
		c.mile.estimator.Sent(now, number, bytes)
	}
	return bytes
}

// write builds a record's packet, hands it to the link, and returns its size on the network.
func (c *Client) write(s *slot, r *record, number, original uint16) int {
	w, format := &c.wire, s.format(r.packet.Codec)
	hasMedia := r.flags&empty == 0
	payload, notes := codec.Detach(r.packet)
	packet := c.link.Buffer()[:fixedHeader]
	packet[0], packet[1] = rtpVersion|1, format.PayloadType
	ssrc := s.SSRC
	if r.flags&onRTX != 0 {
		packet[1], ssrc = format.RTX, s.RTX
	}
	if hasMedia && r.packet.Last {
		packet[1] |= rtpMarker
	}
	binary.BigEndian.PutUint16(packet[2:], r.seq)
	binary.BigEndian.PutUint32(packet[4:], r.timestamp)
	binary.BigEndian.PutUint32(packet[8:], ssrc)
	binary.BigEndian.PutUint32(packet[12:], uint32(r.packet.Source.ID))

	padding := int(r.padding)
	if withOrigin := hasMedia && w.origin != 0; withOrigin || w.transportCC|w.colour|w.orientation != 0 {
		packet[0] |= rtpExtension
		packet = append(packet, oneByteExtension>>8, oneByteExtension&0xff, 0, 0)
		if w.transportCC != 0 && r.flags&unnumbered == 0 {
			packet = append(packet, w.transportCC<<4|1, byte(number>>8), byte(number))
		}
		if withOrigin {
			packet = binary.BigEndian.AppendUint32(append(packet, w.origin<<4|3), uint32(originOf(r.packet)))
		}
		for len(packet)%4 != 0 || len(packet) == fixedHeader+4 {
			packet = append(packet, 0)
		}
		if hasMedia && notes.Colour != nil && w.colour != 0 {
			packet = append(append(packet, 0, 0, 0, w.colour<<4|(codec.ColourSize-1)), notes.Colour...)
		}
		if hasMedia && notes.Orientation != 0 && w.orientation != 0 {
			packet = append(packet, 0, 0, w.orientation<<4, notes.Orientation)
		}
		if hasMedia && notes.Copy != protocol.NoCopy && w.copy != 0 {
			packet = append(packet, 0, 0, w.copy<<4, byte(notes.Copy))
		}
		packet, padding = endExtension(packet, padding)
	}
	headerLen := len(packet)

	if hasMedia {
		if r.flags&onRTX != 0 {
			packet = binary.BigEndian.AppendUint16(packet, original)
		}
		packet = r.descriptor.Rewrite(packet, payload, r.pictureID, r.tl0)
	}
	packet = appendPadding(packet, padding)
	c.link.SendRTP(packet, headerLen)
	return len(packet) + w.overhead + networkHeaders
}

// endExtension sets the length of the header extension that a packet ends with. It first fills that with
// the padding that will not fit at the packet's end (RFC 8285, section 4.1), and returns the rest.
func endExtension(packet []byte, padding int) ([]byte, int) {
	if padding > maxPadding {
		packet, padding = append(packet, zeros[:padding-padding%4]...), padding%4
	}
	binary.BigEndian.PutUint16(packet[fixedHeader+2:], uint16((len(packet)-fixedHeader)/4-1))
	return packet, padding
}

// appendPadding ends an RTP packet with up to maxPadding bytes.
func appendPadding(packet []byte, padding int) []byte {
	if padding == 0 {
		return packet
	}
	packet[0] |= rtpPadding
	return append(append(packet, zeros[:padding-1]...), byte(padding))
}
