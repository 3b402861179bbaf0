package edge

import (
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/feed"
	"trunkline/protocol"
)

func (s *loneSender) listed() bool { return len(s.client.meeting.listed) > 0 }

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
