package interop

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/pion/rtp"

	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/lab/synth"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

const (
	frameEvery = 40 * time.Millisecond
	// scriptFrames outlast a loss by more than a browser's patience.
	scriptFrames = 115
)

// loss is a script for one slot. Its steps are by frame. Nothing is ever sent in reply to a request.
type loss struct {
	name  string
	codec media.Codec
	steps map[int]step
	stop  int // the first frame that is not sent, unless zero
	// What both receivers must do, besides agreeing with each other.
	asks, plays, wantsKey bool
}

type step uint

const (
	pad       step = 1 << iota // a padding packet goes ahead of the frame
	losePad                    // and is lost
	padInside                  // a padding packet follows the frame's first
	loseFirst                  // the frame's first packet is lost
	resend                     // all that was lost is sent again
	keyframe
	deltaFrame // even though it is the first
)

var losses = []loss{
	{name: "nothing", plays: true},
	{name: "a packet, resent late", steps: map[int]step{15: loseFirst, 65: resend}, asks: true, plays: true},
	{name: "a packet, for good", steps: map[int]step{15: loseFirst}, asks: true, wantsKey: true},
	{name: "a packet, then a keyframe", steps: map[int]step{15: loseFirst, 40: keyframe}, asks: true, plays: true},
	{name: "the first packet", steps: map[int]step{0: loseFirst}, wantsKey: true},
	{name: "the first packet, after padding", steps: map[int]step{0: pad | loseFirst, 20: resend}, asks: true, plays: true, wantsKey: true},
	{name: "the first keyframe", steps: map[int]step{0: deltaFrame, 30: keyframe}, plays: true, wantsKey: true},
	{name: "the source", stop: 15, wantsKey: true},
	{name: "padding in VP8", steps: map[int]step{15: pad | losePad}, asks: true, plays: true},
	{name: "nothing, with padding inside a frame", steps: map[int]step{15: padInside}, wantsKey: true},
	{name: "nothing, with padding inside a keyframe", steps: map[int]step{15: padInside | keyframe}, wantsKey: true},
	{name: "padding in H.264", codec: media.H264, steps: map[int]step{15: pad | losePad}, asks: true, wantsKey: true},
	{name: "padding in H.264, resent", codec: media.H264, steps: map[int]step{15: pad | losePad, 40: resend}, asks: true, plays: true},
	{name: "H.264, then a keyframe", codec: media.H264, steps: map[int]step{15: loseFirst, 40: keyframe}, asks: true, plays: true},
}

// script writes the packets of a loss.
type script struct {
	loss
	section     rtc.Section
	format      rtc.Format
	source      protocol.SourceID
	encoder     *synth.Encoder
	sinceKey    int
	seq, rtxSeq uint16
	origin      uint32
	lost        []*rtp.Packet
}

func newScript(l loss, section rtc.Section, source protocol.SourceID) *script {
	if l.codec != media.H264 {
		l.codec = media.VP8
	}
	film := scenario.Media{Layers: []units.Rate{300 * units.Kbps}, FPS: []int{int(time.Second / frameEvery)}, KeyframeRatio: 2}
	return &script{
		loss: l, section: section, source: source, seq: 1000, encoder: synth.NewEncoder(film, 0, protocol.Low, rand.New(rand.NewPCG(1, 1))),
		format: section.Formats[slices.IndexFunc(section.Formats, func(f rtc.Format) bool { return f.Codec == l.codec })],
	}
}

// frame returns the packets that arrive at the time of a frame.
func (s *script) frame(number int) (arriving []*rtp.Packet) {
	if s.stop > 0 && number >= s.stop {
		return nil
	}
	steps := s.steps[number]
	send := func(packet *rtp.Packet, lose bool) {
		s.seq++
		packet.Version, packet.SSRC, packet.PayloadType, packet.SequenceNumber = 2, s.section.SSRC, s.format.PayloadType, s.seq
		packet.Timestamp = uint32(time.Duration(number) * frameEvery * 90_000 / time.Second)
		if lose {
			s.lost = append(s.lost, packet)
		} else {
			arriving = append(arriving, packet)
		}
	}
	for ; steps&resend != 0 && len(s.lost) > 0; s.lost = s.lost[1:] {
		arriving = append(arriving, s.again(s.lost[0]))
	}
	if steps&pad != 0 {
		send(padding(), steps&losePad != 0)
	}
	if steps&deltaFrame != 0 {
		s.encode(true)
	}
	payloads := s.encode(steps&keyframe != 0 || number == 0 && steps&deltaFrame == 0)
	for i, payload := range payloads {
		s.origin++
		packet := &rtp.Packet{Header: rtp.Header{Marker: i == len(payloads)-1, CSRC: []uint32{uint32(s.source)}}, Payload: slices.Clone(payload)}
		_ = packet.SetExtension(originID, binary.BigEndian.AppendUint32(nil, s.origin)) // the id is valid
		send(packet, i == 0 && steps&loseFirst != 0)
		if i == 0 && steps&padInside != 0 {
			send(padding(), false)
		}
	}
	return arriving
}

func padding() *rtp.Packet { return &rtp.Packet{Header: rtp.Header{Padding: true, PaddingSize: 8}} }

// again resends as a relay does: media by RTX, and padding as it was.
func (s *script) again(packet *rtp.Packet) *rtp.Packet {
	if len(packet.Payload) > 0 {
		s.rtxSeq++
		packet.Payload = append(binary.BigEndian.AppendUint16(nil, packet.SequenceNumber), packet.Payload...)
		packet.SSRC, packet.PayloadType, packet.SequenceNumber = s.section.RTXSSRC, s.format.RTX, s.rtxSeq
	}
	return packet
}

func (s *script) encode(key bool) [][]byte {
	if s.sinceKey++; key {
		s.sinceKey = 0
		s.encoder.RequestKeyframe()
	}
	if s.codec == media.VP8 {
		return s.encoder.Encode(s.source, 0).Payloads
	}
	// One grey macroblock in H.264's baseline profile, which later frames skip (sections 7.3.2 to 7.3.5).
	if key {
		return [][]byte{
			nalUnit([]byte{0x67, 66, 0xe0, 31}, "1 00101 011 010 0 1 1 1 1 0 0"),
			nalUnit([]byte{0x68}, "1 1 0 0 1 1 1 0 00 1 1 1 0 0 0"),
			nalUnit([]byte{0x65}, "1 0001000 1 00000000 1 0 0 1 00100 1 1 1"),
		}
	}
	frameNumber := strconv.FormatInt(int64(256+s.sinceKey), 2)[1:]
	return [][]byte{nalUnit([]byte{0x41}, "1 00110 1 "+frameNumber+" 0 0 0 1 010")}
}

// nalUnit appends fields written in binary, and the closing bit.
func nalUnit(unit []byte, fields string) []byte {
	bits := strings.ReplaceAll(fields, " ", "") + "10000000"
	for ; len(bits) >= 8 && strings.Contains(bits, "1"); bits = bits[8:] {
		value, _ := strconv.ParseUint(bits[:8], 2, 8)
		unit = append(unit, byte(value))
	}
	return unit
}
