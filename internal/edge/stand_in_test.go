package edge

import (
	"testing"
	"time"

	"github.com/pion/rtp"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/cursor"
	"trunkline/internal/feed"
	"trunkline/internal/lab/netem"
	"trunkline/internal/webrtc/feedback"
	"trunkline/protocol"
)

func TestAViewerOfAStandInIsGivenTheKeyframeThatItAsksFor(t *testing.T) {
	w := newWorld(t)
	w.stuck = media.Only(protocol.High)
	w.addCameras(1)
	v := w.addViewer(viewerSession(1), netem.Shape{})
	v.watch(1)
	w.run(4 * time.Second)
	v.expect(1, protocol.Low, protocol.SourceStalled)
	before := len(w.cameras[0].layers[protocol.Low].asked)
	for range 20 {
		v.sendRTCP(feedback.AppendPLI(nil, 1, firstSlotSSRC))
		w.run(500 * time.Millisecond)
	}
	if len(w.cameras[0].layers[protocol.Low].asked) == before {
		t.Error("after 20 PLIs in 10 s, the sender has not been asked for a keyframe of the layer that the slot plays")
	}
}

func TestAChangeOfLayerAfterAMoveBeginsWithAKeyframe(t *testing.T) {
	w := newWorld(t)
	var last *media.Frame
	w.overhear = func(event *feed.Frames) {
		if event.Layer == protocol.High {
			last = event.Recent[len(event.Recent)-1]
		}
	}
	w.addCameras(1)
	w.run(3 * time.Second)
	w.cameras[0].deaf = true // its next keyframe of the high layer is a while away
	session := viewerSession(1)
	session.Resumed, session.Down.TransportCC, session.Notify = true, 0, func(*Notice) {}
	session.Marks = []protocol.Mark{{Source: 1, Origin: cursor.OriginOf(last.Packets[len(last.Packets)-1]), Intact: true, FullRate: true, Complete: true}}
	w.stuck = media.Only(protocol.High) // the new relay has yet to fetch it
	playing, changes := media.NoLayer, 0
	c := w.shard.Attach(w.now, session)
	c.Connect(w.now, &clearLink{rtcp: func([]byte) {}, rtp: func(encoded []byte) {
		var packet rtp.Packet
		if packet.Unmarshal(encoded) != nil || len(packet.Payload) == 0 {
			return
		}
		id, _ := identify(&packet)
		if playing != media.NoLayer && id.layer != playing {
			if changes++; !opensKeyframe(packet.Payload) {
				t.Errorf("the slot went from the %v layer to the %v one with no keyframe", playing, id.layer)
			}
		}
		playing = id.layer
	}})
	c.SetView(w.now, viewOf(1, 1))
	w.run(200 * time.Millisecond)
	w.cameras[0].layers[protocol.Low].key = true
	w.run(400 * time.Millisecond)
	w.stuck = 0
	w.run(300 * time.Millisecond)
	w.cameras[0].layers[protocol.High].key = true
	if w.run(500 * time.Millisecond); playing != protocol.High {
		t.Errorf("it plays layer %d after %d changes", playing, changes)
	}
}

func TestAChangeOfSourceAfterAMoveBeginsWithAKeyframe(t *testing.T) {
	w := newWorld(t)
	var marks []protocol.Mark
	w.addCameras(2)
	w.run(3 * time.Second)
	for id := range protocol.SourceID(2) {
		frames := w.streams[streamID{id + 1, protocol.High}].recent
		last := frames[len(frames)-1].Packets
		marks = append(marks, protocol.Mark{Source: id + 1, Origin: cursor.OriginOf(last[len(last)-1]), Intact: true, FullRate: true, Complete: true})
	}
	session := viewerSession(1)
	session.Resumed, session.Marks, session.Down.TransportCC, session.Notify = true, marks, 0, func(*Notice) {}
	var playing protocol.SourceID
	c := w.shard.Attach(w.now, session)
	c.Connect(w.now, &clearLink{rtcp: func([]byte) {}, rtp: func(encoded []byte) {
		var packet rtp.Packet
		if packet.Unmarshal(encoded) != nil || len(packet.Payload) == 0 {
			return
		}
		id, _ := identify(&packet)
		if playing != 0 && id.source != playing && !opensKeyframe(packet.Payload) {
			t.Errorf("the slot went from source %d to %d with no keyframe", playing, id.source)
		}
		playing = id.source
	}})
	for id := range protocol.SourceID(2) {
		c.SetView(w.now, viewOf(uint64(id+1), id+1))
		if w.run(400 * time.Millisecond); playing != id+1 {
			t.Fatalf("it plays source %d, not %d", playing, id+1)
		}
	}
}

// A keyframe can take 600 ms across a squeezed trunk, and a slot may go without its base layer for under a second.
func TestTheBaseLayersKeyframeIsAskedForAsSoonAsAHigherLayerFreezes(t *testing.T) {
	for phase := time.Duration(0); phase < calmInterval; phase += 100 * time.Millisecond {
		w := newWorld(t)
		w.addCameras(2)
		v, other := w.addViewer(viewerSession(2), netem.Shape{}), w.addViewer(viewerSession(2), netem.Shape{})
		v.watch(1, 2)
		other.watch(2, 1)
		w.run(5*time.Second + phase)
		base := &w.cameras[0].layers[protocol.Low].asked
		before := len(*base)
		w.stuck = media.Only(protocol.High)
		w.run(350 * time.Millisecond)
		if asks := len(*base) - before; asks != 1 {
			t.Errorf("phase %v: the sender got %d requests in the first 350 ms", phase, asks)
		}
		if frames := v.frames(1, w.now.Add(-200*time.Millisecond)); len(frames) > 0 {
			t.Errorf("phase %v: the slot has left its layer while a repair may still come", phase)
		}
		w.run(300 * time.Millisecond)
		if frames := v.frames(1, w.now.Add(-100*time.Millisecond)); len(frames) == 0 {
			t.Errorf("phase %v: the base layer does not stand in after 650 ms", phase)
		}
	}
}
