package fanout

import (
	"bytes"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"
	"weak"

	"github.com/pion/rtp"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/rewrite"
	"trunkline/internal/edge/transport"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/codec"
	"trunkline/internal/webrtc/feedback"
)

const (
	ms     = time.Millisecond
	now    = mono.Time(time.Hour)
	tagLen = 16
)

// viewer is a Writer with two Streams, and its own link and Meter.
type viewer struct {
	Writer
	streams [2]Stream
	packets [][]byte
	shared  int // packets whose payload was not built behind its header
	heard   []bool
}

func newViewer(extensions transport.Extensions) *viewer {
	v, random := new(viewer), rand.New(rand.NewPCG(1, 2))
	formats := transport.Formats{Codecs: []transport.Format{{Codec: media.VP8, PayloadType: 96, RTX: 97}}, Extensions: extensions}
	v.Writer = NewWriter(&transport.Conn{Link: v}, v, formats, "relay")
	v.Connect()
	for i := range uint32(len(v.streams)) {
		v.streams[i] = v.NewStream(uint8(i), Track{SSRC: 1 + i, RTX: 11 + i}, random, rewrite.Epoch{})
	}
	return v
}

func (v *viewer) Buffer() []byte                { return make([]byte, 0, 2048) }
func (v *viewer) SendRTCP([]byte)               {}
func (v *viewer) Overhead() int                 { return tagLen }
func (v *viewer) Preload()                      {}
func (v *viewer) Sent(mono.Time, uint16, int)   {}
func (v *viewer) Arrived(uint16, time.Duration) { v.heard = append(v.heard, true) }
func (v *viewer) Lost(uint16)                   { v.heard = append(v.heard, false) }

func (v *viewer) SendRTP(header, payload []byte) {
	v.packets = append(v.packets, slices.Concat(header, payload))
	if &header[:len(header)+1][len(header)] != &payload[0] {
		v.shared++
	}
}

// play sends frames on the first stream, and returns their size.
func (v *viewer) play(frames ...*media.Frame) (bytes int) {
	var b Batch
	for _, frame := range frames {
		bytes += v.add(&b, 0, frame, new(Prepared))
	}
	b.Send(now, &v.Writer, Load{Limited: true})
	return bytes
}

func (v *viewer) add(b *Batch, stream int, frame *media.Frame, ready *Prepared) (bytes int) {
	v.streams[stream].NextFrame(now, rewrite.StartOf(frame.Packets[0]), false)
	for i := range frame.Packets {
		bytes += b.Add(&v.Writer, &v.streams[stream], frame, i, ready)
	}
	return bytes
}

func parse(t *testing.T, packet []byte) *rtp.Packet {
	t.Helper()
	parsed := new(rtp.Packet)
	if err := parsed.Unmarshal(packet); err != nil {
		t.Fatalf("%x: %v", packet, err)
	}
	return parsed
}

func frameOf(payload ...byte) *media.Frame {
	return &media.Frame{Packets: []*media.Packet{{Header: media.Header{Codec: media.VP8, Last: true}, Payload: payload}}, Bytes: len(payload)}
}

// Each form of VP8's descriptor, the last in a higher temporal layer.
var descriptors = [][]byte{{0x10}, {0x90, 0x80, 5}, {0x90, 0xe0, 0x81, 2, 3, 0}, {0x90, 0x60, 3, 0}, {0x90, 0xe0, 1, 3, 0x40}}

func randomFrame(random *rand.Rand) *media.Frame {
	frame := new(media.Frame)
	for left := random.IntN(4); left >= 0; left-- {
		payload := append(slices.Clone(descriptors[random.IntN(len(descriptors))]), bytes.Repeat([]byte{byte(random.Int()) | 1}, 10+random.IntN(1100))...)
		frame.Packets = append(frame.Packets, &media.Packet{Header: media.Header{Codec: media.VP8, Last: left == 0}, Payload: payload})
		frame.Bytes += len(payload)
	}
	return frame
}

// playTwoCameras sends a few frames of each stream in each Batch.
func playTwoCameras(extensions transport.Extensions, prepare bool) *viewer {
	v, random := newViewer(extensions), rand.New(rand.NewPCG(3, 4))
	var b Batch
	var ready [2]Prepared
	for range 300 {
		for stream := range ready {
			frames := make([]*media.Frame, 1+random.IntN(4))
			for i := range frames {
				if frames[i] = randomFrame(random); prepare {
					ready[stream].Add(frames[i])
				}
			}
			for _, frame := range frames {
				v.add(&b, stream, frame, &ready[stream])
			}
		}
		b.Send(now, &v.Writer, Load{Wide: true, Busy: true})
	}
	return v
}

func TestPreparedFramesLeaveAsTheSameBytes(t *testing.T) {
	for _, extensions := range []transport.Extensions{{}, {TransportCC: 1}, {TransportCC: 1, Origin: 2}} {
		plain, shared := playTwoCameras(extensions, false), playTwoCameras(extensions, true)
		if plain.shared > 0 || shared.shared < 1000 {
			t.Errorf("%+v: %d and %d packets were shared", extensions, plain.shared, shared.shared)
		}
		if !slices.EqualFunc(plain.packets, shared.packets, bytes.Equal) {
			t.Errorf("%+v: the packets differ", extensions)
		}
		for _, packet := range shared.packets {
			if p := parse(t, packet).Payload; p[len(p)-1] != p[len(p)-10] {
				t.Fatalf("%+v: padding has spoilt %x", extensions, packet)
			}
		}
	}
}

func TestSequenceNumbersStartWellBeforeTheirWrap(t *testing.T) {
	v, random := newViewer(transport.Extensions{}), rand.New(rand.NewPCG(1, 2))
	for range 100 {
		if s := v.NewStream(0, Track{}, random, rewrite.Epoch{}); s.seq >= 1<<15 || s.rtxSeq >= 1<<15 {
			t.Fatalf("a stream starts at %d, and its resends at %d", s.seq, s.rtxSeq)
		}
	}
}

func TestRememberedFailuresHideNoPacket(t *testing.T) {
	v, random, at := newViewer(transport.Extensions{}), rand.New(rand.NewPCG(3, 4)), now
	for range 20 {
		for range 100 {
			at = at.Add(3 * ms)
			v.Pad(at, &v.streams[random.IntN(8)/7], frameOf().Packets[0], 1, false)
		}
		for range 500 {
			s := &v.streams[random.IntN(2)]
			seq, forgetful := s.seq-uint16(random.IntN(1000))+10, *s
			forgetful.forgotten = 0
			want, _ := v.Find(&forgetful, seq)
			if got, _ := v.Find(s, seq); got != want {
				t.Fatalf("packet %d of %d: found %v, and the history has %v", seq, s.seq, got, want)
			}
		}
	}
	if v.streams[0].forgotten == 0 {
		t.Error("no search failed")
	}
}

func TestAColourSpaceIsWrittenForTheViewersThatAskForIt(t *testing.T) {
	frame := []byte{0x90, 0x80, 0x81, 2, 0, 0xaa, 0xbb, 0xcc, 0xdd, 0xee}
	for _, colour := range [][]byte{{1, 13, 1, 0x20}, nil} {
		carried := frameOf(codec.Notes{Colour: colour}.Attach(media.VP8, slices.Clone(frame))...)
		for _, extensions := range []transport.Extensions{{}, {TransportCC: 4}, {Colour: 9}, {TransportCC: 4, Colour: 9}, {TransportCC: 4, Origin: 5, Colour: 14}} {
			v := newViewer(extensions)
			v.streams[0].PictureID = 0x101
			size := v.play(carried) - tagLen - transport.NetworkHeaders

			var want []byte
			if extensions.Colour != 0 {
				want = colour
			}
			if got := parse(t, v.packets[0]); !bytes.Equal(got.Payload, frame) || !bytes.Equal(transport.Extension(got, extensions.Colour), want) || len(v.packets[0]) != size {
				t.Errorf("%x with %+v became %x, reckoned as %d bytes", colour, extensions, v.packets[0], size)
			}
		}
	}
}

func TestALostPacketIsResentByRTXAndThenAsItWas(t *testing.T) {
	v := newViewer(transport.Extensions{TransportCC: 1})
	v.play(frameOf(0x10, 1), frameOf(0x10, 2), frameOf(0x10, 3))
	var arrivals feedback.Arrivals
	report := func(numbers ...uint16) (lost []Sent) {
		for _, number := range numbers {
			arrivals.Record(number, now)
		}
		last, whole := v.ReadFeedback(arrivals.Append(nil, 1, 1)[transport.FeedbackHeader:], func(packet Sent, _ bool) { lost = append(lost, packet) })
		if !whole || last != slices.Max(numbers) {
			t.Fatalf("a report of %v was read up to %d", numbers, last)
		}
		return lost
	}
	lost := report(0, 2)
	if len(lost) != 1 || !slices.Equal(v.heard, []bool{true, false, true}) {
		t.Fatalf("%d packets are lost, and the meter has heard %v", len(lost), v.heard)
	}
	seq, _ := v.Original(lost[0])
	resend := func() []byte {
		packet, _ := v.Find(&v.streams[0], seq)
		v.Resend(now, &v.streams[0], packet)
		return v.packets[len(v.packets)-1]
	}
	if rtx := parse(t, resend()); rtx.SSRC != 11 || !bytes.Equal(rtx.Payload, []byte{byte(seq >> 8), byte(seq), 0x10, 2}) {
		t.Errorf("the first resend is %v", rtx)
	}
	report(3)
	if again := resend(); !bytes.Equal(again, v.packets[1]) {
		t.Errorf("%x was resent as %x", v.packets[1], again)
	}
}

func TestAKeyframesRoomIsNotKept(t *testing.T) {
	var ready Prepared
	add := func(packets int, key bool) {
		packet := &media.Packet{Header: media.Header{Codec: media.VP8, Key: key}, Payload: make([]byte, 1000)}
		ready.Add(&media.Frame{Packets: slices.Repeat([]*media.Packet{packet}, packets), Bytes: packets * len(packet.Payload)})
	}
	add(7, true)
	room := weak.Make(&ready[len(ready)-1].packets[0].payload[0])
	for range ready {
		add(1, false)
	}
	if runtime.GC(); room.Value() != nil {
		t.Error("it is held after the keyframe has gone")
	}
	runtime.KeepAlive(&ready)
}
