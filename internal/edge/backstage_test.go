package edge

import (
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/internal/lab/netem"
	"trunkline/protocol"
)

func TestWhatASlowLineHeldUpBackstageDoesNotGoLive(t *testing.T) {
	for kind, ticks := range map[protocol.Kind]uint32{protocol.Microphone: 960, protocol.Camera: 1800} { // in 20 ms
		s := mutedSender(t, kind)
		s.client.publisher.SequenceMessages = false
		s.run(11 * time.Second)
		move := func(phase media.Phase) {
			s.client.SetPhase(s.now, phase, []protocol.Publication{{MID: "0", Kind: kind, Source: 1, Incarnation: 1}})
			s.passed = nil
		}
		send := func(seq uint16) {
			s.send(seq, ticks*uint32(seq), true, append([]byte{0x10, 0}, make([]byte, 60)...)...)
		}
		move(media.Rehearsing)
		send(10)
		s.run(time.Second)
		send(11)
		s.wantPassed("backstage", 10, 11)
		move(media.Live)
		for seq := uint16(12); seq <= 61; seq++ {
			send(seq)
		}
		s.run(time.Second)
		s.wantPassed(string(kind), 60, 61)
	}
}

// Every packet is 400 ms on its way, so none looks late. Packet n is made at 20n ms, and the relay goes live at 1 s.
func TestWhatALongLineCarriesAtGoingLiveStaysBackstage(t *testing.T) {
	for kind, ticks := range map[protocol.Kind]uint32{protocol.Microphone: 960, protocol.Camera: 1800} {
		s := mutedSender(t, kind)
		s.client.publisher.SequenceMessages, s.client.publisher.ConfirmsLive = false, true
		publications := []protocol.Publication{{MID: "0", Kind: kind, Source: 1, Incarnation: 1}}
		send := func(from, to uint16) {
			for seq := from; seq < to; seq++ {
				s.send(seq, ticks*uint32(seq), true, append([]byte{0x10, 0}, make([]byte, 60)...)...)
				s.run(20 * ms)
			}
		}
		s.client.SetPhase(s.now, media.Rehearsing, publications)
		send(10, 30)
		s.client.SetPhase(s.now, media.Live, publications)
		s.passed = nil
		send(30, 70)
		s.client.NextSequence(s.now, "0", nil)
		send(70, 73)
		s.run(time.Second)
		s.wantPassed(string(kind), 70, 71, 72)

		s.client.Publish(nil)
		s.publish()
		if asked := s.sequenceRequests(); asked != 1 {
			t.Errorf("with an unmute of its own, a %s was asked %d times", kind, asked)
		}
	}
}

func TestAMicrophoneThatIsPublishedAcrossGoingLiveWaitsToo(t *testing.T) {
	s := mutedSender(t, protocol.Microphone)
	s.client.publisher.SequenceMessages, s.client.publisher.ConfirmsLive = false, true
	s.client.SetPhase(s.now, media.Rehearsing, nil)
	s.client.SetPhase(s.now, media.Live, nil)
	s.publish()
	s.sendWhole(2)
	s.client.NextSequence(s.now, "0", nil)
	s.sendWhole(3)
	s.wantPassed("after its answer", 3)
}

func TestASpeakerTakesFloorAndDateBackstageWhoeverIsMovedFirst(t *testing.T) {
	for _, viewerFirst := range []bool{false, true} {
		w := newWorld(t)
		viewer, camera := w.addViewer(viewerSession(1), netem.Shape{}), w.addCamera(1, 1)
		w.run(time.Second)
		listed := w.directory[1]
		listed.Since = 1234
		w.shard.Handle(w.now, listed)
		w.shard.Handle(w.now, feed.ActiveSpeakerChanged{Meeting: room, Source: 1})

		var since uint64
		claimed := false
		w.request = func(request feed.Request) {
			switch r := request.(type) {
			case feed.Publish:
				since = r.Since
			case feed.TakeFloor:
				claimed = r.Source == media.KeyOf(media.BackstageOf(room), 1)
			}
		}
		if viewerFirst {
			viewer.client.SetPhase(w.now, media.Held, nil)
		}
		camera.client.SetPhase(w.now, media.Rehearsing, []protocol.Publication{{MID: "0", Kind: protocol.Camera, Source: 1, Incarnation: 1}})
		if w.run(2 * time.Second); !claimed || since != 1234 {
			t.Errorf("viewer first: %t. Backstage it claims the floor: %t, with the date %d", viewerFirst, claimed, since)
		}
	}
}

func TestAVoiceThatWasOffJustBeforeGoingLiveIsHeardAtOnce(t *testing.T) {
	s, voice := mutedSender(t, protocol.Microphone), []protocol.Publication{{MID: "0", Kind: protocol.Microphone, Source: 1, Incarnation: 1}}
	s.client.publisher.SequenceMessages = false
	send := func(seq uint16) {
		s.send(seq, 960*uint32(seq), true, append([]byte{0x10, 0}, make([]byte, 60)...)...)
		s.run(20 * time.Millisecond)
	}
	s.run(11 * time.Second)
	s.client.SetPhase(s.now, media.Rehearsing, voice)
	send(10)
	s.client.Publish(nil)
	s.run(5 * time.Second)
	s.client.Publish(voice)
	send(11)
	s.client.SetPhase(s.now, media.Live, voice)
	s.passed = nil
	send(12)
	send(13)
	s.run(time.Second)
	s.wantPassed("live", 12, 13)
}
