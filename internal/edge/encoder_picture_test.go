package edge

import (
	"testing"
	"time"

	"trunkline/protocol"
)

// The encoder makes a keyframe every 100 ms, and the unmute comes at its 20th.
func TestAnEncodersKeyframeFromBeforeAnUnmuteIsNotShown(t *testing.T) {
	for _, stalls := range []bool{false, true} {
		s, sent := newLoneSender(t, protocol.Camera, true), uint16(0)
		s.client.Publish(nil)
		for due := range uint16(40) {
			if due == 20 {
				s.publish()
				s.passed = nil
			}
			for ; sent <= due && (!stalls || due < 10 || due >= 30); sent++ {
				s.send(sent, 9000*uint32(sent), true, append([]byte{0x10, 0}, make([]byte, 60)...)...)
			}
			s.run(100 * ms)
		}
		if s.run(time.Second); len(s.passed) < 19 || len(s.passed) > 20 {
			t.Errorf("with a stall %v, %d frames were shown", stalls, len(s.passed))
		}
	}
}

func TestAnEncoderThatRepeatsAnOldTimestampIsShownAfterAnUnmute(t *testing.T) {
	s := newLoneSender(t, protocol.Camera, true)
	s.client.Publish(nil)
	for seq := range uint16(3) {
		if seq == 1 {
			s.publish()
		}
		s.send(seq, uint32(seq), true, append([]byte{0x10, 0}, make([]byte, 60)...)...)
		s.run(1100 * ms)
	}
	if len(s.passed) == 0 {
		t.Error("nothing was shown")
	}
}
