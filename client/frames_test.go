package client

import (
	"bytes"
	"slices"
	"testing"
	"testing/synctest"

	"trunkline/internal/base/media"
	"trunkline/internal/clientcore"
	"trunkline/internal/clientcore/receive"
	"trunkline/protocol"
)

// pass cuts a frame into payloads, and hands them to the assembler as the core would.
func pass(t *testing.T, a *assembler, format media.Codec, frame []byte, key bool) {
	t.Helper()
	passThrough(t, newPacketizer(format), a, format, 0, frame, key)
}

func newPacketizer(format media.Codec) packetizer {
	return newPacketizers([]clientcore.Track{{Kind: protocol.Camera, Codec: format, Layers: 1}})[protocol.Camera][0]
}

func passThrough(t *testing.T, p packetizer, a *assembler, format media.Codec, timestamp uint32, frame []byte, key bool) {
	t.Helper()
	payloads, err := p.cut(timestamp, frame)
	if err != nil {
		t.Fatal(err)
	}
	var packet receive.Packet
	for i, payload := range payloads {
		if len(payload) > maxPayload {
			t.Fatalf("a payload has %d bytes", len(payload))
		}
		packet = receive.Packet{Payload: payload, Source: 1, Codec: format, First: i == 0, Decodable: true}
		a.onPacket(&packet)
	}
	a.onFrame(&receive.Frame{Last: &packet, Key: key})
}

func TestFramesSurvivePacketizing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var got Frame
		a := newAssembler(&Config{OnFrame: func(frame Frame) { got = frame }}, new(callbackQueue), nil)
		for _, size := range []int{5, 1168, 1169, 2336, 50_000} {
			body, start := bytes.Repeat([]byte{9}, size), []byte{0, 0, 0, 1}
			annexB := slices.Concat(start, []byte{0x67, 66, 0, 30, 0x80}, start, []byte{0x68, 3}, start, []byte{0x65, 0x88}, body)
			for format, frame := range map[media.Codec][]byte{media.VP8: body, media.H264: annexB} {
				pass(t, a, format, frame, true)
				if synctest.Wait(); !bytes.Equal(got.Data, frame) {
					t.Errorf("a %s frame of %d bytes came out with %d", got.Codec, len(frame), len(got.Data))
				}
			}
		}
	})
}

func annexB(units ...[]byte) (frame []byte) {
	for _, unit := range units {
		frame = slices.Concat(frame, []byte{0, 0, 0, 1}, unit)
	}
	return frame
}

func TestEveryKeyframeOfH264HasAllItsParameterSets(t *testing.T) {
	sps, pps0, pps1, newPPS1 := []byte{0x67, 66, 0, 30, 0x80}, []byte{0x68, 0x81}, []byte{0x68, 0x41}, []byte{0x68, 0x42}
	idr, slice := []byte{0x65, 0x88, 1}, []byte{0x41, 0x88, 2}
	type step struct{ written, want []byte }
	for name, steps := range map[string][]step{
		"sets given once": {
			{annexB(sps, pps0, idr), annexB(sps, pps0, idr)}, {annexB(slice), annexB(slice)}, {annexB(idr), annexB(sps, pps0, idr)},
		},
		"sets given ahead": {{annexB(sps, pps0), nil}, {annexB(idr), annexB(sps, pps0, idr)}, {annexB(idr), annexB(sps, pps0, idr)}},
		"two PPS, and a change": {
			{annexB(sps, pps0, pps1, idr), annexB(sps, pps0, pps1, idr)},
			{annexB(newPPS1, slice), annexB(newPPS1, slice)},
			{annexB(idr), annexB(sps, pps0, newPPS1, idr)},
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			var got Frame
			a, p := newAssembler(&Config{OnFrame: func(frame Frame) { got = frame }}, new(callbackQueue), nil), newPacketizer(media.H264)
			for i, s := range steps {
				passThrough(t, p, a, media.H264, uint32(3000*i), s.written, true)
				clear(s.written) // the caller's to use again
				if synctest.Wait(); !bytes.Equal(got.Data, s.want) {
					t.Errorf("%s, frame %d: got %x, want %x", name, i, got.Data, s.want)
				}
			}
		})
	}
}

func TestAFrameThatIsNotAnnexBIsRefused(t *testing.T) {
	if _, err := newPacketizer(media.H264).cut(0, []byte{0, 0, 0, 3, 0x65, 0x88, 1}); err == nil {
		t.Error("a frame with lengths in place of start codes was taken")
	}
}

func TestSlowApplicationSkipsToKeyframe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var got []byte
		asked, stuck := 0, make(chan struct{})
		a := newAssembler(&Config{OnFrame: func(frame Frame) {
			<-stuck
			got = append(got, frame.Data[0])
		}}, new(callbackQueue), func() { asked++ })
		for number := range byte(12) {
			if number == 8 {
				close(stuck)
				synctest.Wait()
			}
			pass(t, a, media.VP8, bytes.Repeat([]byte{number}, maxQueuedMedia/4), number%10 == 0)
			synctest.Wait()
		}
		if !slices.Equal(got, []byte{0, 1, 2, 3, 4, 5, 10, 11}) || asked != 1 {
			t.Errorf("got frames %v, after %d keyframe requests", got, asked)
		}
	})
}
