package cascade_test

import (
	"math"
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/protocol"
)

// returnsSoon fails the test unless do returns. The goroutine of one that does not is left spinning.
func returnsSoon(t *testing.T, what string, do func()) {
	t.Helper()
	done := make(chan struct{})
	go func() {
		defer close(done)
		do()
	}()
	select {
	case <-done:
	case <-time.After(5 * time.Second):
		t.Fatalf("%s has not returned in 5 s", what)
	}
}

// A sender's numbers may step by 256 with each packet, so within its limits it reaches the last Seq in under an hour.
func TestAVoiceAtTheLastSeqDoesNotHangItsRelay(t *testing.T) {
	const microphone = 9
	w := newWorld(t, []int{1})
	home := w.relays["a0"]
	source := feed.Source{Meeting: meeting, ID: microphone, Incarnation: 1, Kind: media.Microphone, Codec: media.Opus}
	home.send(feed.Watch{Meeting: meeting, Clients: 1}, feed.Publish{Source: source})
	for _, seq := range []media.Seq{math.MaxUint32 - 512, math.MaxUint32 - 256, math.MaxUint32} {
		returnsSoon(t, "the relay's turn", func() {
			home.send(&media.Packet{Payload: []byte{30, 0xf8}, Header: media.Header{
				Source: media.KeyOf(meeting, microphone), Incarnation: 1, Kind: media.Microphone, Codec: media.Opus,
				Seq: seq, First: true, Last: true, Key: true,
			}})
		})
	}
}

func TestAPictureAtTheLastSeqDoesNotHangTheRelayThatReplaysIt(t *testing.T) {
	w := newWorld(t, []int{2})
	home, viewer := w.relays["a0"], w.relays["a1"]
	home.camera(meeting, 1, 1)
	viewer.send(feed.Watch{Meeting: meeting, Clients: 1})
	w.run(time.Second)
	home.send(&media.Packet{Payload: make([]byte, 100), Header: media.Header{
		Source: media.KeyOf(meeting, 1), Incarnation: 1, Seq: math.MaxUint32, First: true, Key: true,
	}})
	returnsSoon(t, "the answer to a newcomer", func() {
		viewer.watch(protocol.Low)
		w.run(100 * time.Millisecond)
	})
}

func TestAStreamPlaysUpToItsLastNumber(t *testing.T) {
	const frames = 40
	w := newWorld(t, []int{1, 1}, "ab")
	w.shape("ab", 0, 0)
	home, viewer := w.relays["a0"], w.relays["b0"]
	home.camera(meeting, 1, 1)
	viewer.watch(protocol.Low)
	w.run(time.Second)
	key := media.KeyOf(meeting, 1)
	returnsSoon(t, "the stream", func() {
		for left := media.Seq(frames); left <= frames; left-- {
			home.send(&media.Packet{Payload: make([]byte, 100), Header: media.Header{
				Source: key, Incarnation: 1, Seq: math.MaxUint32 - left, Timestamp: uint32(frames - left), First: true, Last: true, Key: left%10 == 0,
			}})
			w.run(20 * time.Millisecond)
		}
		viewer.send(feed.AskHome{Source: key, Since: w.now})
		w.run(time.Second)
	})
	if got := len(viewer.frames[protocol.Low]); got != frames {
		t.Errorf("%d frames played, of %d", got, frames)
	}
	if len(viewer.vouched) == 0 || viewer.vouched[0].Datings[protocol.Low][1].From != math.MaxUint32 {
		t.Errorf("the home's answer was %+v", viewer.vouched)
	}
}
