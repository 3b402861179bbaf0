package edge

import (
	"testing"
	"time"

	"trunkline/internal/lab/netem"
	"trunkline/protocol"
)

// Its link panics at one packet after another, so also with the rest of a flush still in the shard's batch.
func TestAPanicWhileServingOneClientEndsOnlyThatOne(t *testing.T) {
	for fatal := 1; fatal < 200; fatal += 13 {
		w := newWorld(t)
		w.addCameras(3)
		panics, sent := 0, 0
		session := viewerSession(3)
		session.Notify, session.Panicked = func(*Notice) {}, func(any) { panics++ }
		c := w.shard.Attach(w.now, session)
		c.Connect(w.now, &clearLink{rtcp: func([]byte) {}, rtp: func([]byte) {
			if sent++; sent >= fatal {
				panic("as planned")
			}
		}})
		c.SetView(w.now, viewOf(1, 3, 2, 1))
		other := w.addViewer(viewerSession(2), netem.Shape{})
		other.watch(1, 2)
		if w.run(2 * time.Second); panics != 1 || c.Err() == nil {
			t.Fatalf("%d panics were told, and the client has the error %v", panics, c.Err())
		}
		c.Detach(false)
		w.run(time.Second)
		other.expect(1, protocol.High, "")
		other.expect(2, protocol.Low, "")
		if len(other.frames(3, 0)) > 0 || w.wanted[3] != 0 {
			t.Errorf("another viewer got %d frames of its stage, of which layers %b are still wanted", len(other.frames(3, 0)), w.wanted[3])
		}
	}
}

func TestAPanicWhileServingOneSenderEndsOnlyThatOne(t *testing.T) {
	w := newWorld(t)
	w.addCameras(2)
	v := w.addViewer(viewerSession(1), netem.Shape{})
	v.watch(2)
	c, panics := w.cameras[0].client, 0
	c.Panicked, c.Link = func(any) { panics++ }, &clearLink{rtcp: func([]byte) { panic("as planned") }}
	if w.run(2 * time.Second); panics != 1 || c.Err() == nil {
		t.Fatalf("%d panics were told, and the sender has the error %v", panics, c.Err())
	}
	v.expect(2, protocol.High, "")
}
