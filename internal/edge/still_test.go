package edge

import (
	"slices"
	"testing"
	"time"

	"github.com/pion/rtp"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/rewrite"
	"trunkline/internal/edge/transport"
	"trunkline/internal/feed"
	"trunkline/protocol"
)

// rest lets a second pass in which a newcomer waits for a keyframe, and the sender reports that it has sent nothing.
func (s *loneSender) rest() {
	s.run(feed.KeyframeInterval)
	s.shard.Handle(s.now, feed.KeyframeWanted{Source: media.KeyOf(room, 1), Incarnation: 1, After: s.passed[len(s.passed)-1].Seq})
	s.client.ReceiveRTCP(s.now, transport.AppendSenderReport(nil, loneSSRC, 1<<62, 6000, 3, 0))
	s.settle()
}

func TestARestingScreensLastFrameIsNotCutInTwo(t *testing.T) {
	s := newLoneSender(t, protocol.Screen, false)
	s.send(1, 3000, true, 0x10, 0)  // a keyframe
	s.send(2, 6000, false, 0x10, 1) // the head of a frame, whose end is lost
	for range 3 {
		s.rest()
	}
	if len(s.frames) != 3 {
		t.Errorf("the keyframe was handed on %d times, and not once and twice again", len(s.frames))
	}
	s.send(4, 300000, true, 0x10, 1) // the next frame shows the gap
	s.send(3, 6000, true, 0, 1)      // which is repaired

	for _, frame := range s.frames {
		if first, last := frame.Packets[0], frame.Packets[len(frame.Packets)-1]; !first.First || !last.Last || first.Timestamp != last.Timestamp {
			t.Errorf("a frame runs from %+v to %+v", first.Header, last.Header)
		}
	}
	if last := s.frames[len(s.frames)-1]; last.Packets[0].Timestamp != 300000 {
		t.Errorf("the stream has stopped at %+v", last.Packets[0].Header)
	}
}

// A player takes an old timestamp for a delay on its line, and holds the next slide back by as much.
func TestARepeatedPictureIsDatedWhenItIsRepeated(t *testing.T) {
	s := newLoneSender(t, protocol.Screen, false)
	began := s.now
	s.send(1, 3000, true, 0x10, 0)
	s.rest()
	for repeats := 1; repeats <= 3; repeats++ {
		s.rest()
		dated := time.Duration(s.frames[len(s.frames)-1].Packets[0].Timestamp-3000) * time.Second / rewrite.VideoClockRate
		if len(s.frames) != 1+repeats || (dated-s.now.Sub(began)).Abs() > time.Millisecond {
			t.Fatalf("after %v, frame %d is dated %v", s.now.Sub(began), len(s.frames), dated)
		}
	}
}

func TestAnEncoderThatReportsNoRestIsRepeatedOnlyWhileItsSoundComes(t *testing.T) {
	for _, sounds := range []bool{true, false} {
		s := newLoneSender(t, protocol.Camera, true)
		s.client = s.shard.Attach(s.now, Session{
			Participant: "studio", Meeting: room, Encoder: true, Up: Formats{Codecs: slices.Concat(testFormats.Codecs, soundFormats.Codecs)}, Notify: func(*Notice) {},
			Tracks: []SendTrack{{MID: "0", Layers: []SendLayer{{SSRC: loneSSRC}}}, {MID: "1", Layers: []SendLayer{{SSRC: loneSSRC + 1}}}},
		})
		s.client.Connect(s.now, &clearLink{rtcp: s.receive})
		s.client.Publish([]protocol.Publication{{MID: "0", Kind: protocol.Camera, Source: 2, Incarnation: 1}, {MID: "1", Kind: protocol.Microphone, Source: 3, Incarnation: 1}})
		s.send(1, 3000, true, loneKeyframe...)
		slide := s.passed[0].Seq
		for i := range uint16(200) {
			if i == 100 {
				s.shard.Handle(s.now, feed.KeyframeWanted{Source: media.KeyOf(room, 2), Incarnation: 1, After: slide})
			}
			if sounds || i < 50 {
				sound, _ := (&rtp.Packet{Header: rtp.Header{Version: 2, PayloadType: opusPayload, SSRC: loneSSRC + 1, SequenceNumber: i, Timestamp: 960 * uint32(i)}, Payload: []byte{0x10, 1, 2, 3}}).Marshal()
				s.client.ReceiveRTP(s.now, sound)
			}
			s.run(20 * ms)
		}
		keys := slices.DeleteFunc(s.passed, func(p *media.Packet) bool { return p.Source.ID != 2 || !p.Key })
		if want := map[bool]int{true: 2, false: 1}[sounds]; len(keys) != want || keys[0].Repeat || keys[want-1].Repeat != sounds {
			t.Errorf("with sound %v, the slide was sent %d times", sounds, len(keys))
		}
	}
}
