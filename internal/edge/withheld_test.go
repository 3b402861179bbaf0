package edge

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// The relay lacks the parameter sets of this H.264, so its first packet after the unmute looks like one that follows a loss.
func TestAPictureThatWasWithheldIsNotFetchedAfterAnUnmute(t *testing.T) {
	t.Run("its offer names its SSRC", func(t *testing.T) { unmuteAfterAKeyframe(t, SendLayer{SSRC: loneSSRC}) })
	t.Run("nothing names it", func(t *testing.T) { unmuteAfterAKeyframe(t, SendLayer{}) })
}

func unmuteAfterAKeyframe(t *testing.T, layer SendLayer) {
	const payloadType, ssrc = h264Payload, loneSSRC
	now, secret := mono.Time(time.Hour), []byte("made while muted")
	leaked := false
	shard := NewShard(Config{Random: rand.New(rand.NewPCG(1, 2)), Request: func(r feed.Request) {
		packet, ok := r.(*media.Packet)
		leaked = leaked || ok && bytes.Contains(packet.Payload, secret)
	}})
	c := shard.Attach(now, Session{
		Meeting: room, Up: Formats{Codecs: []Format{{Codec: media.H264, PayloadType: payloadType}}},
		Tracks: []SendTrack{{MID: "0", Layers: []SendLayer{layer}}}, Notify: func(*Notice) {},
	})
	var sent [][]byte
	var asked []uint16
	c.Connect(now, &clearLink{rtcp: func(compound []byte) {
		packets, _ := rtcp.Unmarshal(slices.Clone(compound))
		for _, packet := range packets {
			if nack, ok := packet.(*rtcp.TransportLayerNack); ok {
				for _, pair := range nack.Nacks {
					asked = append(asked, pair.PacketList()...)
				}
			}
		}
	}})
	run := func(d time.Duration) {
		for end := now.Add(d); now < end; now = now.Add(time.Millisecond) {
			shard.Poll(now)
			for ; len(asked) > 0; asked = asked[1:] {
				if int(asked[0]) < len(sent) {
					c.ReceiveRTP(now, slices.Clone(sent[asked[0]]))
				}
			}
		}
	}
	send := func(payload []byte, marker bool) {
		encoded, err := (&rtp.Packet{Payload: payload, Header: rtp.Header{
			Version: 2, PayloadType: payloadType, SSRC: ssrc, SequenceNumber: uint16(len(sent)), Marker: marker,
			Timestamp: uint32(time.Duration(now).Milliseconds() * 90),
		}}).Marshal()
		if err != nil {
			t.Fatal(err)
		}
		sent = append(sent, encoded)
		c.ReceiveRTP(now, slices.Clone(encoded))
	}

	// It connects while a host has its screen muted, opens with a keyframe as it must, and rests.
	send([]byte{0x67, 0x42, 0xe0, 0x1f, 0x80}, false)
	send([]byte{0x68, 0xce, 0x3c, 0x80}, false)
	send(append([]byte{0x65, 0x88}, secret...), true)
	run(time.Minute)
	c.Publish([]protocol.Publication{{MID: "0", Kind: protocol.Screen, Source: 1, Incarnation: 1}})
	send(append([]byte{0x41, 0x9a}, "the next slide"...), true)
	if run(time.Second); leaked {
		t.Error("a keyframe that was made a minute before the unmute has been forwarded")
	}
}

func TestALatePacketOfTheMutedTimeIsNotForwardedAndFetchesNoOther(t *testing.T) {
	s := newLoneSender(t, protocol.Camera, false)
	s.send(1, 3000, true, 0x10, 0)
	s.client.Publish(nil)
	for seq := range uint16(10) {
		s.send(2+seq, 6000+3000*uint32(seq), true, 0x10, 0)
	}
	s.publish()
	s.frames = nil
	s.send(5, 15000, true, 0x10, 0)
	s.send(12, 36000, true, 0x10, 0)
	if s.run(time.Second); len(s.frames) != 1 || s.frames[0].Packets[0].Timestamp != 36000 || len(s.nacked) > 0 {
		t.Errorf("%d frames were forwarded, and %v were asked for", len(s.frames), s.nacked)
	}
}
