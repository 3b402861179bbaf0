package edge

import (
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/protocol"
)

// mutedSender has sent packet 1, and is muted. It answers for its numbers when the test says.
func mutedSender(t *testing.T, kind protocol.Kind) *loneSender {
	s := newLoneSender(t, kind, false)
	s.client.publisher.SequenceMessages = true
	s.sendWhole(1)
	if len(s.passed) == 0 || s.sequenceRequests() > 0 {
		t.Fatal("its first publication was held up")
	}
	s.run(2 * time.Second)
	s.client.Publish(nil)
	s.passed = nil
	return s
}

// sendWhole sends a keyframe of one packet, which passes for sound too.
func (s *loneSender) sendWhole(seq uint16) {
	s.send(seq, 3000*uint32(seq), true, append([]byte{0x10, 0}, make([]byte, 60)...)...)
	s.run(20 * ms)
}

func (s *loneSender) sequenceRequests() int {
	return len(slices.DeleteFunc(slices.Clone(s.notices), func(m protocol.Message) bool { return m.Type != protocol.Sequence || m.MID != "0" }))
}

func (s *loneSender) answer(next uint16) {
	s.client.NextSequence(s.now, "0", map[string]uint16{"": next})
	s.settle()
}

func (s *loneSender) wantPassed(what string, want ...uint16) {
	s.t.Helper()
	var got []uint16
	for _, p := range s.passed {
		got = append(got, uint16(p.Seq))
	}
	if !slices.Equal(got, want) {
		s.t.Errorf("%s: packets %v were forwarded, not %v", what, got, want)
	}
}

func TestWhatASenderSentBeforeItKnewOfItsUnmuteIsNotForwarded(t *testing.T) {
	for _, kind := range []protocol.Kind{protocol.Camera, protocol.Screen, protocol.Microphone} {
		for _, next := range []uint16{5, 3000} { // a deep queue may hold thousands
			s := mutedSender(t, kind)
			s.publish()
			s.sendWhole(2) // before its answer
			s.answer(next)
			s.sendWhole(3)
			s.sendWhole(next)
			s.sendWhole(next - 1)
			s.sendWhole(next + 1)
			s.run(time.Second)
			s.wantPassed(string(kind), next, next+1)
			if s.sequenceRequests() != 1 || len(s.nacked) > 0 {
				t.Errorf("%s: it was asked %d times for its numbers, and for packets %v", kind, s.sequenceRequests(), s.nacked)
			}
		}
	}
}

func TestTheAnswerToOneUnmuteDoesNotEndTheNextMute(t *testing.T) {
	s := mutedSender(t, protocol.Camera)
	s.publish()
	s.client.Publish(nil)
	s.publish()
	s.answer(2)
	s.sendWhole(2)
	s.answer(4)
	s.answer(3) // to nothing
	s.sendWhole(3)
	s.sendWhole(4)
	s.wantPassed("two mutes", 4)
}

func TestAKeyframeThatOvertakesTheAnswerIsAskedForAgain(t *testing.T) {
	s := mutedSender(t, protocol.Camera)
	s.publish()
	s.sendWhole(2)
	if s.answer(2); s.asked != 1 {
		t.Errorf("it was asked for %d keyframes", s.asked)
	}
}

func TestAnAnswerHoldsForALayerWhoseSSRCIsNotKnownYet(t *testing.T) {
	w := newWorld(t)
	c := w.addCamera(1, 1)
	c.client.publisher.SequenceMessages = true
	c.client.Publish(nil)
	c.client.Publish([]protocol.Publication{{MID: "0", Kind: protocol.Camera, Source: 1, Incarnation: 1}})
	first := c.layers[protocol.Low].seq + 10
	c.client.NextSequence(w.now, "0", map[string]uint16{"0": first})
	var passed []uint16
	w.request = func(r feed.Request) {
		if p, ok := r.(*media.Packet); ok && p.Layer == protocol.Low {
			passed = append(passed, uint16(p.Seq))
		}
	}
	if w.run(time.Second); len(passed) == 0 || passed[0] != first {
		t.Errorf("packets %v were forwarded, and not those from %d on", passed, first)
	}
}

// lateOrNew reports whether a home forwards a packet that comes just after an unmute, from a sender that does not state its numbers.
// One that was sent in the mute and held up comes ahead of the answer to the home's check, and a new one behind it.
func lateOrNew(t *testing.T, late bool) bool {
	s := mutedSender(t, protocol.Camera)
	s.client.publisher.SequenceMessages = false
	s.sendWhole(2)
	s.answerChecks()
	s.run(time.Second)
	earlier := s.checks
	s.publish()
	s.run(150 * ms) // in which the first check is lost
	if s.client.Answered(s.now, earlier); !late {
		s.answerChecks()
	}
	s.sendWhole(3)
	return len(s.passed) > 0
}

func TestASenderThatStatesNoNumbersIsForwardedAfterItsUnmute(t *testing.T) {
	if !lateOrNew(t, false) {
		t.Error("its first packet was dropped")
	}
}

func TestAMutedPacketThatComesLateIsNotShownOfAnySender(t *testing.T) {
	if lateOrNew(t, true) {
		t.Error("a packet of the muted time was forwarded")
	}
}
