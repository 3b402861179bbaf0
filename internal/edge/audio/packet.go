package audio

import (
	"encoding/binary"

	"trunkline/internal/edge/cursor"
	"trunkline/internal/edge/transport"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/codec"
	"trunkline/protocol"
)

// Packet has its place in an audio slot, and has yet to leave.
type Packet struct {
	*queued
	format          transport.Format
	ssrc, timestamp uint32
	seq             uint16
	opens           bool
	earlier         codec.Earlier // empty unless it goes too
	// Size is its length on the wire, before any padding.
	Size int
}

// headerLen has room for every extension, so that a packet's size is known before it is written.
func (l *Listener) headerLen() int {
	if l.Formats.CaptureTime != 0 {
		return transport.FixedHeader + 24
	}
	return transport.FixedHeader + 16
}

// number gives a packet its place in a slot.
func (l *Listener) number(now mono.Time, s *slot, next *queued, overhead int, redundant bool) Packet {
	if s.source != next.source || !s.had.Known(now) {
		l.Cursors.Forget(now, l.Video.Uses)
		s.had = &l.Cursors.Of(next.source.Key.ID)[protocol.Low]
	}
	*s.had = cursor.Position{Origin: cursor.OriginOf(next.packet), At: now}
	earlier, follows, before := codec.Earlier{Payload: s.opus}, s.Follows(next.packet), s.Timestamp
	switched := next.source != s.source || next.packet.Incarnation != s.incarnation
	s.Next(next.at, next.packet, switched, next.sound.Opens)
	s.source, s.incarnation = next.source, next.packet.Incarnation
	s.packets, s.octets = s.packets+1, s.octets+uint32(len(next.sound.Opus))
	s.opus, earlier.By = next.sound.Opus, s.Timestamp-before
	headers := l.headerLen() + overhead
	q := Packet{queued: next, format: s.format, ssrc: s.ssrc, timestamp: s.Timestamp, seq: s.Seq, opens: switched || next.sound.Opens, Size: headers + len(s.opus)}
	if redundant && s.format.RED != 0 && follows && !q.opens && earlier.Fits(s.opus, transport.MaxDatagram-headers) {
		q.earlier, q.Size = earlier, q.Size+codec.REDOverhead+len(earlier.Payload)
	}
	return q
}

// Write builds a packet in an empty buffer, with a transport-wide number if it is numbered.
func (l *Listener) Write(now mono.Time, buffer []byte, q *Packet, padding int, number uint16, numbered bool) (header, payload []byte) {
	from, sound := q.packet, q.sound
	packet := buffer[:transport.FixedHeader]
	packet[0], packet[1] = transport.RTPVersion|transport.ExtensionBit|1, q.format.PayloadType
	if q.opens {
		packet[1] |= transport.MarkerBit
	}
	binary.BigEndian.PutUint16(packet[2:], q.seq)
	binary.BigEndian.PutUint32(packet[4:], q.timestamp)
	binary.BigEndian.PutUint32(packet[8:], q.ssrc)
	binary.BigEndian.PutUint32(packet[12:], uint32(from.Source.ID))

	packet = append(packet, transport.OneByteExtension>>8, transport.OneByteExtension&0xff, 0, 0)
	if numbered {
		packet = binary.BigEndian.AppendUint16(append(packet, l.Formats.TransportCC<<4|1), number)
	}
	if id := l.Formats.AudioLevel; id != 0 {
		packet = append(packet, id<<4, byte(sound.Level))
	}
	if id := l.Formats.CaptureTime; id != 0 {
		if date := l.captureDate(now, q.source, from.Timestamp); date != 0 {
			packet = binary.BigEndian.AppendUint64(append(packet, id<<4|7), date)
		}
	}
	if id := l.Formats.Origin; id != 0 {
		packet = binary.BigEndian.AppendUint32(append(packet, id<<4|3), uint32(cursor.OriginOf(from)))
	}
	header, rest := transport.EndExtension(append(packet, transport.Zeros[:l.headerLen()-len(packet)]...), len(sound.Opus), padding)
	payload = header[len(header):]
	if q.earlier.Payload == nil {
		payload = append(payload, sound.Opus...)
	} else {
		header[1] = q.format.RED
		payload = codec.AppendRED(payload, q.format.PayloadType, q.earlier, sound.Opus)
	}
	return header, transport.AppendPadding(header, payload, rest)
}
