package edge

import (
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/transport"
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
				s.send(sent, 9000*uint32(sent), true, loneKeyframe...)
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
			s.answerChecks()
			s.publish()
			s.answerChecks()
		}
		s.send(seq, uint32(seq), true, loneKeyframe...)
		s.run(1100 * ms)
	}
	if len(s.passed) == 0 {
		t.Error("nothing was shown")
	}
}

// Packet n is made at 20n ms. The mute lasts from packet 60 to packet 100, and the line stalls from 50 to 120.
func TestAnEncoderWhoseLineStallsOverAWholeMuteShowsNothingOfIt(t *testing.T) {
	for _, kind := range []protocol.Kind{protocol.Camera, protocol.Microphone} {
		s, sent := newLoneSender(t, kind, true), uint16(0)
		for due := range uint16(200) {
			switch due {
			case 60:
				s.client.Publish(nil)
			case 100:
				s.publish()
			}
			for ; sent <= due && (due < 50 || due >= 120); sent++ {
				s.client.Heard(s.now)
				s.send(sent, uint32(sent)*map[protocol.Kind]uint32{protocol.Camera: 1800, protocol.Microphone: 960}[kind], true, loneKeyframe...)
			}
			s.run(20 * ms)
		}
		muted := func(number uint16) bool { return number >= 60 && number < 100 }
		if slices.ContainsFunc(s.passed, func(p *media.Packet) bool { return muted(uint16(p.Seq)) }) || slices.ContainsFunc(s.nacked, muted) {
			t.Errorf("a muted packet of a %s was forwarded or asked for", kind)
		}
		if len(s.passed) < 130 {
			t.Errorf("only %d packets of a %s were forwarded", len(s.passed), kind)
		}
	}
}

var loneKeyframe = append([]byte{0x10, 0}, make([]byte, 60)...)

// reportFrom sends a sender report that was written some time ago.
func (s *loneSender) reportFrom(ago time.Duration, packets uint16) {
	s.client.Heard(s.now)
	s.client.ReceiveRTCP(s.now, transport.AppendSenderReport(nil, loneSSRC, uint64(time.Duration(s.now.Add(-ago)).Seconds()*(1<<32)), 0, uint32(packets), 0))
}

func TestASlideJustAfterAnUnmuteIsShownThoughItsEncodersClockStood(t *testing.T) {
	s := newLoneSender(t, protocol.Camera, true)
	s.send(0, 0, true, loneKeyframe...)
	s.client.Publish(nil)
	s.run(time.Second)
	s.reportFrom(0, 1)
	s.publish()
	s.run(100 * ms)
	if s.send(1, 3000, true, loneKeyframe...); len(s.passed) != 2 {
		t.Errorf("%d of two slides were shown", len(s.passed))
	}
}

// Each second it sends a report, and then its slide again. If its line falls behind, all of those are from the rehearsal.
func TestAnEncoderThatRepeatsAnOldTimestampGoesLiveOnceItsLineIsEmpty(t *testing.T) {
	for behind, want := range map[time.Duration]int{0: 3, 5 * time.Second: 0} {
		s, camera := newLoneSender(t, protocol.Camera, true), []protocol.Publication{{MID: "0", Kind: protocol.Camera, Source: 1, Incarnation: 1}}
		s.client.SetPhase(s.now, media.Rehearsing, camera)
		var late time.Duration
		for seq := range uint16(6) {
			if seq == 3 {
				s.run(behind)
				s.client.SetPhase(s.now, media.Live, camera)
				s.passed, late = nil, behind
			}
			s.run(time.Second)
			s.reportFrom(late, seq)
			s.send(seq, uint32(seq), true, loneKeyframe...)
		}
		if len(s.passed) != want {
			t.Errorf("%v behind, %d slides were shown", behind, len(s.passed))
		}
	}
}
