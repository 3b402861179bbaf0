package edge

import (
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/protocol"
)

// Packet n is made at 20n ms, and is 200 ms on its way. Its line stalls from 1.2 s to 3.2 s, if at all. The change is at 2.2 s.
func TestAnEncodersVoiceFromBeforeAnUnmuteOrGoingLiveIsNotHeard(t *testing.T) {
	microphone := []protocol.Publication{{MID: "0", Kind: protocol.Microphone, Source: 1, Incarnation: 1}}
	for name, hide := range map[string]func(*loneSender){
		"muted":      func(s *loneSender) { s.client.Publish(nil) },
		"rehearsing": func(s *loneSender) { s.client.SetPhase(s.now, media.Rehearsing, microphone) },
	} {
		for _, stalls := range []bool{false, true} {
			s, sent := newLoneSender(t, protocol.Microphone, true), uint16(0)
			hide(s)
			for due := range uint16(200) {
				if due == 100 {
					s.client.SetPhase(s.now, media.Live, microphone)
					s.publish()
					s.passed = nil
				}
				for ; sent <= due && (!stalls || due < 50 || due >= 150); sent++ {
					s.send(sent, 960*uint32(sent), true, append([]byte{0x10, 0}, make([]byte, 60)...)...)
				}
				s.run(20 * ms)
			}
			s.run(time.Second)
			if len(s.passed) == 0 {
				t.Fatalf("%s, with a stall %v: nothing was heard", name, stalls)
			}
			if first := uint16(s.passed[0].Seq); first < 110 || first > 116 {
				t.Errorf("%s, with a stall %v: it was heard from packet %d on", name, stalls, first)
			}
		}
	}
}

func TestAnEncoderWhoseClockStoodInAMuteIsSoonHeard(t *testing.T) {
	s := newLoneSender(t, protocol.Microphone, true)
	s.client.Publish(nil)
	for seq := range uint16(150) {
		if seq == 50 {
			s.run(6 * time.Second)
			s.publish()
			s.run(time.Second)
		}
		s.send(seq, 960*uint32(seq), true, append([]byte{0x10, 0}, make([]byte, 60)...)...)
		s.run(20 * ms)
	}
	if len(s.passed) < 80 {
		t.Errorf("%d of 100 packets were heard", len(s.passed))
	}
}

func TestAnEncodersRehearsalStaysBackstageThoughItsLineStaysBehind(t *testing.T) {
	s := newLoneSender(t, protocol.Microphone, true)
	microphone := []protocol.Publication{{MID: "0", Kind: protocol.Microphone, Source: 1, Incarnation: 1}}
	s.client.SetPhase(s.now, media.Rehearsing, microphone)
	for seq := range uint16(200) {
		if seq == 50 {
			s.run(2 * time.Second)
			s.client.SetPhase(s.now, media.Live, microphone)
			s.passed = nil
		}
		s.send(seq, 960*uint32(seq), true, append([]byte{0x10, 0}, make([]byte, 60)...)...)
		s.run(20 * ms)
	}
	if len(s.passed) == 0 || len(s.passed) > 50 {
		t.Errorf("%d packets were heard, and 50 were made live", len(s.passed))
	}
}
