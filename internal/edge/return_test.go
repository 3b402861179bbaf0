package edge

import (
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/feed"
	"trunkline/internal/lab/known"
	"trunkline/protocol"
)

func (s *loneSender) listed() bool { return len(s.client.meeting.listed) > 0 }

func TestARestingSenderIsAskedForAKeyframeWhenItMaySendAgain(t *testing.T) {
	for _, kind := range []protocol.Kind{protocol.Screen, protocol.Camera} {
		for _, standby := range []bool{false, true} {
			s := newLoneSender(t, kind, false)
			if standby {
				s.client.Publish(s.now, nil)
			}
			s.send(1, 3000, true, 0x10, 0)
			s.client.Publish(s.now, nil)
			s.run(5 * time.Second)
			s.passed = nil
			s.publish()
			if s.run(10 * ms); s.asked != 1 || len(s.passed) > 0 {
				t.Errorf("%s, standby %v: %d requests, and %d old packets", kind, standby, s.asked, len(s.passed))
			}
		}
	}
}

func mutedEncoder(t *testing.T) *loneSender {
	s := newLoneSender(t, protocol.Camera, true)
	s.send(1, 3000, true, 0x10, 0)
	s.send(2, 6000, true, 0x10, 1)
	s.report(2)
	s.client.Publish(s.now, nil)
	if s.report(2); s.listed() {
		t.Fatal("it is listed while it is muted")
	}
	s.frames = nil
	return s
}

// unmuteAndWatch lets an encoder that has sent so many packets back, while a viewer waits.
func (s *loneSender) unmuteAndWatch(count uint32) {
	s.publish()
	s.settle()
	for range 3 {
		s.shard.Handle(s.now, feed.KeyframeWanted{Source: media.KeyOf(room, 1), Incarnation: 1})
		if s.report(count); len(s.frames) > 0 {
			return
		}
	}
}

func TestARestingEncoderShowsItsPictureAgainAfterAnUnmute(t *testing.T) {
	s := mutedEncoder(t)
	if s.unmuteAndWatch(2); !s.listed() || len(s.frames) != 2 {
		t.Fatalf("listed: %v, with %d frames", s.listed(), len(s.frames))
	}
	if s.send(3, 900000, true, 0x10, 1); len(s.frames) != 3 {
		t.Error("its next slide did not follow")
	}
}

func TestAnEncoderThatDrewWhileMutedIsListedWithNoOldPicture(t *testing.T) {
	s := mutedEncoder(t)
	s.send(3, 9000, true, 0x10, 1)
	if s.unmuteAndWatch(3); !s.listed() || s.asked == 0 || len(s.frames) > 0 {
		t.Errorf("listed: %v, with %d frames after %d requests", s.listed(), len(s.frames), s.asked)
	}
}

// resendMutedSlide answers a request for packet 3, which was drawn at a timestamp while its sender was muted. It sends it
// unasked too, if a later packet has shown that it is not new. The test fails if it gets any further.
func (s *loneSender) resendMutedSlide(timestamp uint32) {
	s.t.Helper()
	const secret = 0x77
	if slices.Contains(s.nacked, 3) || s.client.sender.tracks[0].uplinks[0].losses.highest > media.FirstCycle+3 {
		s.send(3, timestamp, true, 0x10, 1, secret)
	}
	s.shard.Handle(s.now, feed.KeyframeWanted{Source: media.KeyOf(room, 1), Incarnation: 1})
	s.report(4)
	s.report(4)
	if slices.ContainsFunc(s.passed, func(p *media.Packet) bool { return slices.Contains(p.Payload, secret) }) {
		s.t.Errorf("a slide of the muted time, dated %d, was forwarded", timestamp)
	}
}

// mutedDates are the first and last timestamps of mutedEncoder's mute, and one of a clock that stands still at rest.
var mutedDates = []uint32{6000 + videoClockRate, 6000 + 2*videoClockRate - 1, 9000}

func TestWhatAMutedEncodersLineLostIsNeverForwarded(t *testing.T) {
	for _, timestamp := range mutedDates {
		for _, next := range []uint32{0, timestamp + 3000, 900000} {
			s := mutedEncoder(t)
			if s.unmuteAndWatch(3); next != 0 {
				s.send(4, next, true, 0x10, 1)
				s.report(4)
			}
			s.resendMutedSlide(timestamp)
		}
	}
}

// Its clock may have run ahead, or the slide before the mute have come late.
func TestAMutedSlideIsKnownByItsSendersLaterClock(t *testing.T) {
	for _, byReport := range []bool{false, true} {
		s := mutedEncoder(t)
		s.publish()
		if s.run(time.Second); byReport {
			s.client.ReceiveRTCP(s.now, appendSenderReport(nil, loneSSRC, 1<<62, 900000, 3, 0))
			s.settle()
		} else {
			s.send(4, 900000, true, 0x10, 1)
		}
		s.resendMutedSlide(900000 - videoClockRate - 1)
	}
}

func TestALossAfterAnUnmuteIsRepaired(t *testing.T) {
	for name, lost := range map[string][]uint16{"a slide's head": {3}, "all of it": {3, 4}} {
		s := mutedEncoder(t)
		s.unmuteAndWatch(2)
		if !slices.Contains(lost, 4) {
			s.send(4, 900000, true, 0, 1)
		}
		s.report(4)
		for _, seq := range lost {
			if !slices.Contains(s.nacked, seq) {
				t.Errorf("%s: %v were asked for", name, s.nacked)
			}
		}
	}
}

func TestNoNumberOfReportsUnsealsWhatAMutedEncodersLineLost(t *testing.T) {
	for _, count := range []uint32{0, 3} { // some senders do not count
		s := mutedEncoder(t)
		s.publish()
		for range 3 * unseenTries {
			s.report(count)
		}
		s.send(4, 900000, true, 0x10, 1)
		s.report(4)
		s.resendMutedSlide(mutedDates[1])
	}
}

func TestALossBeforeTheFirstReportAfterAnUnmuteIsRepaired(t *testing.T) {
	const drawnAt = 6000 + 5*videoClockRate/2
	for name, lost := range map[string][]uint16{"a slide's head": {3}, "all of it": {3, 4}} {
		s := mutedEncoder(t)
		s.publish()
		s.run(500 * ms)
		if !slices.Contains(lost, 4) {
			s.send(4, drawnAt, true, 0, 1)
		}
		if s.report(4); !slices.Contains(s.nacked, 3) {
			t.Fatalf("%s: it was asked for %v", name, s.nacked)
		}
		s.send(3, drawnAt, false, 0x10, 1)
		s.send(4, drawnAt, true, 0, 1)
		s.report(4)
		s.frames = nil
		if s.unmuteAndWatch(4); len(s.frames) == 0 || len(s.frames[len(s.frames)-1].Packets) != 2 {
			t.Errorf("%s: the slide is not the last of %d frames", name, len(s.frames))
		}
	}
}

func TestAnEncoderThatDrewWhileMutedHasAPictureAfterTheUnmute(t *testing.T) {
	known.Bug(t, "bug-no-picture-after-a-mute", "no frame came", func(t *testing.T) {
		s := mutedEncoder(t)
		s.send(3, 9000, true, 0x10, 1)
		s.unmuteAndWatch(3)
		if s.send(4, 900000, true, 0x10, 1); len(s.frames) == 0 {
			t.Error("no frame came, not even the slide after the unmute")
		}
	})
}
