package cascade_test

import (
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/protocol"
)

func TestAVoiceWaitsOnlyBrieflyForALostPacket(t *testing.T) {
	const microphone, step = 9, 20 * time.Millisecond
	w := newWorld(t, []int{1, 1}, "ab")
	w.shape("ab", 0, 0)
	home, far := w.relays["a0"], w.relays["b0"]
	source := feed.Source{Meeting: meeting, ID: microphone, Incarnation: 1, Kind: media.Microphone, Codec: media.Opus}
	source.Voice = feed.Voice{Loudness: 90, Camera: 3, Timestamp: 4, CameraTimestamps: [protocol.LayerCount]uint32{5, 6, 7}, Timed: 7, Programme: true, Opened: 8, Stalled: 9}
	home.send(feed.Watch{Meeting: meeting, Clients: 1}, feed.Publish{Source: source})
	far.send(feed.Watch{Meeting: meeting, Clients: 1}, feed.Want{Meeting: meeting, Source: microphone, Layers: 1})
	source.Since = home.Mesh.Version(w.now, 0)
	source.Voice.Began = source.Since
	if w.run(time.Second); far.sources[microphone].Source != source {
		t.Fatalf("the far relay lists %+v", far.sources[microphone])
	}
	began := w.now
	// 3 is overtaken, 5 comes too late, 9 to 19 are silence, and 21 never comes.
	for _, seq := range []media.Seq{1, 2, 4, 3, 6, 7, 8, 5, 20, 22} {
		home.send(&media.Packet{Payload: []byte{30, 0xf8}, Header: media.Header{
			Source: media.KeyOf(meeting, microphone), Incarnation: 1, Kind: media.Microphone, Codec: media.Opus,
			Seq: media.FirstCycle + seq, Timestamp: uint32(w.now.Sub(began) / time.Millisecond), First: true, Last: true, Key: seq == 1 || seq == 20,
		}})
		w.run(step)
	}
	w.run(time.Second)
	var order []media.Seq
	for _, frame := range far.sound {
		seq := frame.FirstSeq() - media.FirstCycle
		waited := frame.Ready.Sub(began) - time.Duration(frame.Packets[0].Timestamp+30)*time.Millisecond
		if order = append(order, seq); waited > map[media.Seq]time.Duration{4: step, 6: 2 * step, 7: step, 22: 7 * step}[seq]+time.Millisecond {
			t.Errorf("packet %d waited %v", seq, waited)
		}
	}
	if want := []media.Seq{1, 2, 3, 4, 6, 7, 8, 20, 22}; !slices.Equal(order, want) || home.asked[protocol.Low] > 0 {
		t.Errorf("got %v, not %v, and %d keyframe requests", order, want, home.asked[protocol.Low])
	}
}

func TestSpeechKeepsItsDateUntilItEnds(t *testing.T) {
	w := newWorld(t, []int{1, 1}, "ab")
	home, far := w.relays["b0"], w.relays["a0"]
	home.send(feed.Watch{Meeting: meeting, Clients: 1})
	far.send(feed.Watch{Meeting: meeting, Clients: 1})
	speak := func(loudness uint8) feed.Voice {
		home.send(feed.Publish{Source: feed.Source{Meeting: meeting, ID: 9, Incarnation: 1, Kind: media.Microphone, Codec: media.Opus, Voice: feed.Voice{Loudness: loudness}}})
		w.run(time.Second)
		return far.sources[9].Voice
	}
	first, louder, silent, again := speak(90), speak(95), speak(0), speak(90)
	if first.Region != uint8(home.Mesh.Self().Region) || louder.Began != first.Began || silent.Began != 0 || again.Began != first.Began+3000 {
		t.Errorf("the far relay had %+v, %+v, %+v and %+v", first, louder, silent, again)
	}
}

func TestOnlyARecorderIsReplayedSoundAndOnlyTheStartOfAVoice(t *testing.T) {
	const microphone = 9
	w := newWorld(t, []int{4, 2, 2}, "ab", "bc")
	w.shape("ab", 0, 0)
	w.shape("bc", 0, 0)
	wantsAt, home := map[media.Seq][]string{5: {"a1", "a2", "c0"}, 55: {"a3"}}, w.relays["a0"]
	for _, name := range []string{"a1", "a3", "c0"} {
		w.relays[name].send(feed.Watch{Meeting: meeting, Records: true})
	}
	w.relays["a2"].send(oneClient)
	home.send(oneClient, feed.Publish{Source: feed.Source{Meeting: meeting, ID: microphone, Incarnation: 1, Kind: media.Microphone, Codec: media.Opus}})
	w.run(2 * time.Second)
	for seq := range media.Seq(80) {
		for _, name := range wantsAt[seq] {
			w.relays[name].send(feed.Want{Meeting: meeting, Source: microphone, Layers: 1})
		}
		home.send(&media.Packet{Payload: []byte{30, 0xf8}, Header: media.Header{
			Source: media.KeyOf(meeting, microphone), Incarnation: 1, Kind: media.Microphone, Codec: media.Opus,
			Seq: media.FirstCycle + seq, First: true, Last: true, Key: seq == 0,
		}})
		w.run(20 * time.Millisecond)
	}
	w.run(time.Second)
	for name, want := range map[string]int{"a1": 80, "c0": 80, "a2": 74, "a3": 24} {
		if got := len(w.relays[name].sound); got != want {
			t.Errorf("%s got %d packets, not %d", name, got, want)
		}
	}
}

func TestAPinHoldsEverywhereAndOutlivesTheHostsRelay(t *testing.T) {
	w := newWorld(t, []int{2, 3, 2}, "ab", "bc")
	expect := func(when string, activeSpeaker protocol.SourceID, pinned bool) {
		t.Helper()
		w.run(time.Second)
		for name, r := range w.relays {
			if !r.down && (r.activeSpeaker != activeSpeaker || r.pinned != pinned) {
				t.Fatalf("%s, %s has the floor at %d, pinned %t", when, name, r.activeSpeaker, r.pinned)
			}
		}
	}
	take := func(relay string, id protocol.SourceID) {
		w.relays[relay].send(feed.TakeFloor{Source: media.KeyOf(meeting, id)})
	}
	w.relays["a0"].publish(1, 1)
	w.relays["c0"].publish(2, 1)
	w.watchEverywhere()
	take("a0", 1)
	expect("at first", 1, false)
	host := w.relays["b1"]
	take("a0", 1)
	w.pin(media.Pin{Source: 2})
	expect("after a claim that crossed the pin", 2, true)

	host.down = true
	w.run(25 * time.Second)
	w.start(host.Relay)
	w.relays["b1"].watch(protocol.High)
	w.run(2 * time.Second)
	take("a0", 1)
	expect("long after the host's relay died", 2, true)

	w.pin(media.Pin{})
	expect("unpinned", 2, false)
	take("a0", 1)
	expect("claimed", 1, false)

	w.pin(media.Pin{Source: 2})
	expect("pinned again", 2, true)
	w.relays["c0"].send(feed.Unpublish{Source: media.KeyOf(meeting, 2), Incarnation: 1, Ended: true})
	expect("with the pinned source gone", 0, false)
	take("a0", 1)
	expect("claimed at last", 1, false)
}
