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
	p := newPacketizers([]clientcore.Track{{Kind: protocol.Camera, Codec: format, Layers: 1}})[protocol.Camera][0]
	payloads := p.payloader.Payload(evenPayloadSize(len(frame)), frame)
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
			annexB := slices.Concat(start, []byte{0x67, 1, 2}, start, []byte{0x68, 3}, start, []byte{0x65}, body)
			for format, frame := range map[media.Codec][]byte{media.VP8: body, media.H264: annexB} {
				pass(t, a, format, frame, true)
				if synctest.Wait(); !bytes.Equal(got.Data, frame) {
					t.Errorf("a %s frame of %d bytes came out with %d", got.Codec, len(frame), len(got.Data))
				}
			}
		}
	})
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
