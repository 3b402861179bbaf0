package cascade_test

import (
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
	"trunkline/internal/feed"
	"trunkline/protocol"
)

const slidePackets = 400

// publishSlide sends a keyframe of 400 kB with one packet in each gap, and then five small frames a second.
func (r *relay) publishSlide(gap time.Duration) {
	source := feed.Source{Meeting: meeting, ID: 1, Incarnation: 1, Rates: [protocol.LayerCount]units.Rate{units.Mbps}}
	r.send(feed.Watch{Meeting: meeting, Clients: 1}, feed.Publish{Source: source})
	var send func(i int)
	send = func(i int) {
		r.send(&media.Packet{Payload: make([]byte, 1000), Header: media.Header{
			Source: media.KeyOf(meeting, 1), Incarnation: 1, Seq: media.FirstCycle + media.Seq(i), Timestamp: uint32(max(i, slidePackets-1)),
			First: i == 0 || i >= slidePackets, Key: i == 0, Last: i >= slidePackets-1,
		}})
		if i == slidePackets-1 {
			gap = time.Second / 5
		}
		r.world.at(r.world.now.Add(gap), func() { send(i + 1) })
	}
	send(0)
}

func TestAKeyframeMayTakeSecondsOnTheSendersLine(t *testing.T) {
	for _, joinAfter := range []time.Duration{0, 3 * time.Second} {
		w := newWorld(t, []int{1, 1}, "ab")
		w.shape("ab", 0, 0)
		home, viewer := w.relays["a0"], w.relays["b0"]
		home.publishSlide(12 * time.Millisecond)
		w.run(joinAfter)
		viewer.watch(protocol.Low)
		w.run(6*time.Second - joinAfter)
		if frames := viewer.frames[protocol.Low]; len(frames) < 2 || len(frames[0].Packets) != slidePackets || home.asked[protocol.Low] > 0 {
			t.Errorf("joining after %v: %d frames, and %d requests for another keyframe", joinAfter, len(frames), home.asked[protocol.Low])
		}
	}
}

func TestFramesAreKeptWhileALargeKeyframeCrossesAViewersLine(t *testing.T) {
	w := newWorld(t, []int{1})
	home := w.relays["a0"]
	home.publishSlide(0)
	if w.run(10 * time.Second); !home.recent[0].Key() {
		t.Error("after 10 s the frames that follow the keyframe are gone")
	}
	if w.run(time.Minute); w.now.Sub(home.recent[0].Ready) > 20*time.Second || home.Census().Packets > 10 {
		t.Errorf("a minute later it holds %d frames and %d packets", len(home.recent), home.Census().Packets)
	}
}
