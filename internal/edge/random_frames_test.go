package edge

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/pion/rtp"

	"trunkline/internal/base/media"
	"trunkline/internal/webrtc/codec"
	"trunkline/protocol"
)

// The parameter sets of a small picture and a large one.
var (
	randomSPS = [2]string{
		"\x67\x64\x00\x0c\xac\xd9\x41\x41\x9f\x9f\x01\x10\x00\x00\x03\x00\x10\x00\x00\x03\x03\x20\xf1\x42\x99\x60",
		"\x67\x64\x00\x1f\xac\xd9\x40\x50\x05\xbb\x01\x10\x00\x00\x03\x00\x10\x00\x00\x03\x03\x20\xf1\x83\x19\x60",
	}
	randomPPS = "\x68\xeb\xe3\xcb\x22\xc0"
)

// randomFrame is one that a sender has made. Its number is in its first unit.
type randomFrame struct {
	source     protocol.SourceID
	units      [][]byte // the whole of VP8, or the slices of H.264
	key, muted bool
	needs      uint32
}

func (s *randomSender) encode(e *randomEncoder) {
	w := s.w
	number := uint32(len(w.frames))
	frame := randomFrame{source: s.id, key: e.key, muted: !s.published, needs: e.needed}
	size := 6 + w.IntN(2*s.frameBytes<<e.rank)
	if e.key {
		size, e.sinceKey = 4*size, 0
		if !w.calm && w.oneIn(25) {
			size = min(70_000+w.IntN(100_000), 3000*s.payloadBytes)
		}
	}
	spare := s.temporal && e.sinceKey%2 == 1
	e.key, e.sinceKey, e.picture = false, e.sinceKey+1, e.picture+1
	if !spare {
		e.needed, e.tl0 = number, e.tl0+1
	}
	pack := s.packVP8
	if s.codec == media.H264 {
		pack = s.packH264
	}
	payloads := pack(e, &frame, number, size, spare)
	w.frames = append(w.frames, frame)
	last := len(payloads) - 1
	if w.oneIn(20) {
		payloads = append(payloads, nil)
	}
	for i, payload := range payloads {
		p := rtp.Packet{Payload: payload, Header: rtp.Header{
			PayloadType: randomFormats.Codecs[s.codec].PayloadType, SSRC: e.ssrc, SequenceNumber: e.seq, Timestamp: e.timestamp, Marker: i == last,
		}}
		if payload == nil {
			p.Padding, p.Header.PaddingSize = true, 20
		}
		e.sent[e.seq] = p
		delete(e.sent, e.seq-900)
		e.seq++
		s.sendVideo(p, e, randomFormats.RID)
	}
}

func (s *randomSender) packVP8(e *randomEncoder, frame *randomFrame, number uint32, size int, spare bool) (payloads [][]byte) {
	body := []byte{1, 0, 0, 0x9d, 1, 0x2a}
	if frame.key {
		body[0] = 0
	}
	body = binary.LittleEndian.AppendUint32(body, 0x10001*100<<e.rank)
	body = append(binary.BigEndian.AppendUint32(body, number), s.w.noise(size)...)
	frame.units = [][]byte{body}
	var level byte
	if spare {
		level = 0x60
	}
	descriptor := [][]byte{
		{0}, {0x80, 0xe0, byte(e.picture>>8) | 0x80, byte(e.picture), e.tl0, level}, {0x80, 0xe0, byte(e.picture) & 0x7f, e.tl0, level}, {0x80, 0x20, level},
	}[s.descriptor]
	for part := range slices.Chunk(body, max(1, s.payloadBytes-len(descriptor))) {
		payloads = append(payloads, slices.Concat(descriptor, part))
	}
	payloads[0][0] |= 0x10
	return payloads
}

func (s *randomSender) packH264(e *randomEncoder, frame *randomFrame, number uint32, size int, spare bool) (payloads [][]byte) {
	w, header := s.w, byte(0x41)
	if w.oneIn(5) {
		payloads = append(payloads, []byte{9, 0xf0}) // a delimiter
	}
	if spare {
		header = 0x01
	}
	if frame.key {
		sps, pps := []byte(randomSPS[min(e.rank, 1)]), []byte(randomPPS)
		if header = 0x65; s.ornate {
			pps = append(pps, bytes.Repeat([]byte{0x55}, 1100)...)
		}
		if w.oneIn(2) {
			payloads = append(payloads, sps, pps)
		} else {
			aggregate := append(binary.BigEndian.AppendUint16([]byte{0x78}, uint16(len(sps))), sps...)
			payloads = append(payloads, append(binary.BigEndian.AppendUint16(aggregate, uint16(len(pps))), pps...))
		}
	}
	if w.oneIn(8) {
		payloads = append(payloads, []byte{6, 5, 1, 2, 0x80}) // SEI
	}
	for i, count := 0, 1+w.IntN(3); i < count; i++ {
		unit := append(binary.BigEndian.AppendUint32([]byte{header, 0x1a}, number), w.noise(size/count)...)
		if i == 0 {
			unit[1] |= 0x80
		}
		if frame.units = append(frame.units, unit); len(unit) <= s.payloadBytes {
			payloads = append(payloads, unit)
			continue
		}
		first := len(payloads)
		for part := range slices.Chunk(unit[1:], max(1, s.payloadBytes-2)) {
			payloads = append(payloads, append([]byte{header&0x60 | 28, header & 0x1f}, part...))
		}
		payloads[first][1] |= 0x80
		payloads[len(payloads)-1][1] |= 0x40
	}
	return payloads
}

func randomUnpackVP8(parts [][]byte) (units [][]byte, number uint32, standsAlone bool) {
	var body []byte
	for _, part := range parts {
		descriptor, _ := codec.ParseVP8(part)
		body = append(body, part[descriptor.Len:]...)
	}
	if len(body) >= 14 {
		number = binary.BigEndian.Uint32(body[10:])
	}
	return [][]byte{body}, number, true
}

func randomUnpackH264(parts [][]byte) (units [][]byte, number uint32, standsAlone bool) {
	const aggregate, fragment = 24, 28
	for _, part := range parts {
		switch part[0] & 0x1f {
		case aggregate:
			for rest := part[1:]; len(rest) > 2; {
				end := min(2+int(binary.BigEndian.Uint16(rest)), len(rest))
				units, rest = append(units, slices.Clone(rest[2:end])), rest[end:]
			}
		case fragment:
			if part[1]&0x80 != 0 || len(units) == 0 {
				units = append(units, []byte{part[0]&0xe0 | part[1]&0x1f})
			}
			units[len(units)-1] = append(units[len(units)-1], part[2:]...)
		default:
			units = append(units, slices.Clone(part))
		}
	}
	is := func(kinds ...byte) func([]byte) bool {
		return func(unit []byte) bool { return len(unit) > 0 && slices.Contains(kinds, unit[0]&0x1f) }
	}
	standsAlone = slices.ContainsFunc(units, is(7)) && slices.ContainsFunc(units, is(8))
	units = slices.DeleteFunc(units, func(unit []byte) bool { return !is(1, 5)(unit) })
	if len(units) > 0 && len(units[0]) >= 6 {
		number = binary.BigEndian.Uint32(units[0][2:])
	}
	return units, number, standsAlone
}
