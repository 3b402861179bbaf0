package edge

import (
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/transport"
	"trunkline/internal/feed"
	"trunkline/protocol"
)

// report lets a second pass, after which the sender says how many packets it has sent.
func (s *loneSender) report(count uint32) {
	s.run(time.Second)
	s.client.ReceiveRTCP(s.now, transport.AppendSenderReport(nil, loneSSRC, 1<<62, 6000, count, 0))
	s.settle()
}

func TestWhatARestingSenderLostIsAskedFor(t *testing.T) {
	// The second slide is packets 2 to 5.
	for name, c := range map[string]struct {
		lost    []uint16
		outage  time.Duration // in which requests and reports are lost too
		reports int
	}{
		"its end, with no report":      {lost: []uint16{4, 5}},
		"its end, in an outage":        {lost: []uint16{5}, outage: 3 * time.Second, reports: 1},
		"all of it":                    {lost: []uint16{2, 3, 4, 5}, reports: 1},
		"its middle, before an outage": {lost: []uint16{3}, outage: 3 * time.Second, reports: 1},
	} {
		s := newLoneSender(t, protocol.Screen, false)
		send := func(seq uint16) {
			if seq == 2 {
				s.send(seq, 6000, false, 0x10, 1)
			} else if seq <= 5 {
				s.send(seq, 6000, seq == 5, 0, 1)
			}
		}
		s.send(1, 3000, true, 0x10, 0)
		s.report(1)
		for seq := uint16(2); seq <= 5; seq++ {
			if !slices.Contains(c.lost, seq) {
				send(seq)
			}
		}
		if s.run(c.outage); c.outage > 0 {
			s.nacked = nil
		}
		for range c.reports {
			s.report(5)
		}
		s.run(2 * feed.QuietAfter)
		for _, seq := range slices.Clone(s.nacked) {
			send(seq)
		}
		if c.outage > 0 { // the cache has let the slide's head go, so a watching relay asks
			s.run(time.Second)
			s.shard.Handle(s.now, feed.KeyframeWanted{Source: media.KeyOf(room, 1), Incarnation: 1, After: s.frames[0].LastSeq()})
			s.report(5)
		}
		if len(s.frames[len(s.frames)-1].Packets) != 4 {
			t.Errorf("%s: %d frames came, after requests for %v", name, len(s.frames), s.nacked)
		}
	}
}

func TestARestingSenderThatLostNothingIsLeftAlone(t *testing.T) {
	s := newLoneSender(t, protocol.Screen, false)
	s.send(1, 3000, true, 0x10, 0)
	for range 5 {
		s.report(1)
	}
	if len(s.nacked)+s.asked > 0 {
		t.Errorf("it was asked for %v, and %d keyframes", s.nacked, s.asked)
	}
	for range 20 {
		s.report(2) // it counts padding
	}
	if len(s.nacked) > unseenTries || s.asked > 0 {
		t.Errorf("it was asked for %v, and %d keyframes", s.nacked, s.asked)
	}
}

func TestAScreenWhoseOnlyFrameWasLostIsAskedForAnother(t *testing.T) {
	s := newLoneSender(t, protocol.Screen, false)
	s.report(3)
	if s.run(time.Second); s.asked == 0 {
		t.Error("it was not asked for a keyframe")
	}
}
