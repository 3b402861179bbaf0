package edge

import (
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/internal/lab/known"
	"trunkline/protocol"
)

func (s *loneSender) listed() bool { return len(s.client.meeting.directory.Listed) > 0 }

func TestARestingSenderIsAskedForAKeyframeWhenItMaySendAgain(t *testing.T) {
	for _, kind := range []protocol.Kind{protocol.Screen, protocol.Camera} {
		for _, standby := range []bool{false, true} {
			s := newLoneSender(t, kind, false)
			if standby {
				s.client.Publish(nil)
			}
			s.send(1, 3000, true, 0x10, 0)
			s.client.Publish(nil)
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
	s.client.Publish(nil)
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

func TestWhatAMutedEncodersLineLostIsNeverAskedFor(t *testing.T) {
	s := mutedEncoder(t)
	s.unmuteAndWatch(3)
	s.send(4, 900000, true, 0x10, 1)
	if s.report(4); slices.Contains(s.nacked, 3) {
		t.Errorf("%v were asked for", s.nacked)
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
		if s.report(4); slices.Contains(s.nacked, 3) {
			t.Errorf("after reports of %d, %v were asked for", count, s.nacked)
		}
	}
}

func TestALossBeforeTheFirstReportAfterAnUnmuteIsRepaired(t *testing.T) {
	known.Bug(t, "bug-no-picture-after-a-mute", "it was asked for []", func(t *testing.T) {
		s := mutedEncoder(t)
		s.publish()
		s.run(500 * ms)
		s.send(4, 900000, true, 0, 1)
		if s.report(4); !slices.Contains(s.nacked, 3) {
			t.Errorf("it was asked for %v", s.nacked)
		}
	})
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

func TestASlideThatWasLostJustBeforeAMuteIsAskedForAndShown(t *testing.T) {
	s := newLoneSender(t, protocol.Camera, true)
	s.send(1, 3000, true, 0x10, 0)
	s.report(1)
	s.send(3, 96000, true, 0, 1) // its head is lost
	s.client.Publish(nil)
	s.report(3)
	if s.unmuteAndWatch(3); slices.Contains(s.nacked, 2) {
		s.send(2, 96000, false, 0x10, 1)
	}
	if s.unmuteAndWatch(3); len(s.frames) == 0 || len(s.frames[len(s.frames)-1].Packets) != 2 {
		t.Errorf("the slide is not the last of %d frames", len(s.frames))
	}
}
