package cascade_test

import (
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
)

func TestALateRecorderGetsTheStartOfAVoiceAndNoListenerDoes(t *testing.T) {
	for _, listensAt := range []media.Seq{20, 36} {
		recallAVoice(t, listensAt)
	}
}

func recallAVoice(t *testing.T, listensAt media.Seq) {
	const microphone = 9
	w := newWorld(t, []int{1, 1, 1}, "ab", "bc")
	w.shape("ab", 0, 0)
	w.shape("bc", 0, 0)
	home, listener, recorder := w.relays["a0"], w.relays["b0"], w.relays["c0"]
	recorder.send(feed.Watch{Meeting: meeting, Records: true})
	listener.send(oneClient)
	home.send(oneClient, feed.Publish{Source: feed.Source{Meeting: meeting, ID: microphone, Incarnation: 1, Kind: media.Microphone, Codec: media.Opus}})
	w.run(2 * time.Second)
	began := w.now
	for seq := range media.Seq(100) {
		if r := map[media.Seq]*relay{listensAt: listener, 35: recorder}[seq]; r != nil {
			r.send(feed.Want{Meeting: meeting, Source: microphone, Layers: 1})
		}
		home.send(&media.Packet{Payload: []byte{30, 0xf8}, Arrived: w.now, Header: media.Header{
			Source: media.KeyOf(meeting, microphone), Incarnation: 1, Kind: media.Microphone, Codec: media.Opus,
			Seq: media.FirstCycle + seq, First: true, Last: true, Key: seq == 0,
		}})
		w.run(20 * time.Millisecond)
	}
	w.run(time.Second)
	if len(recorder.sound) != 100 || len(listener.sound) > 80 {
		t.Errorf("of 100 packets the recorder got %d, and the listener %d", len(recorder.sound), len(listener.sound))
	}
	for _, frame := range recorder.sound {
		if late := frame.Ready.Sub(began); frame.Key() && late > 100*time.Millisecond {
			t.Errorf("its first packet is dated %v late", late)
		}
	}
}
