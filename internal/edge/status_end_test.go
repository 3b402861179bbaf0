package edge

import (
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/base/ratelimit"
	"trunkline/internal/lab/netem"
	"trunkline/protocol"
)

// To the client the speaker stays in the view, while the relay's stage still waits for a keyframe.
func TestAStatusEndsWhenItsTileBecomesAFollowersStage(t *testing.T) {
	w := newWorld(t)
	w.addCameras(3)
	w.run(100 * time.Millisecond)
	w.cameras[0].client.TakeFloor(0, 0)
	v := w.addViewer(viewerSession(2), netem.Shape{})
	v.watch(0, 2, 3)
	w.run(3 * time.Second)
	v.expect(3, media.NoLayer, protocol.NoSlot)

	w.cameras[2].client.TakeFloor(0, 0)
	w.run(time.Millisecond)
	v.watch(0, 2, 1) // at the notice of the floor
	w.run(5 * time.Second)
	v.expect(3, protocol.High, "")
}

// A status that crosses both views on its way stands for the client, though the source has left the view in between.
func TestAStatusEndsWhenItsSourceReturnsToTheView(t *testing.T) {
	w := newWorld(t)
	w.stuck = media.Only(protocol.High)
	w.addCameras(2)
	v := w.addViewer(viewerSession(1), netem.Shape{})
	v.watch(1)
	w.run(4 * time.Second)
	v.expect(1, protocol.Low, protocol.SourceStalled)
	w.stuck = 0
	v.watch(2)
	v.watch(1)
	w.run(3 * time.Second)
	v.expect(1, protocol.High, "")
}

// To a follower the last speaker left the view with the floor, and its status ended then.
func TestAStatusIsToldAgainWhenAFollowerKeepsTheLastSpeaker(t *testing.T) {
	w := newWorld(t)
	w.stuck = media.Only(protocol.High)
	w.addCameras(2)
	w.run(100 * time.Millisecond)
	w.cameras[0].client.TakeFloor(0, 0)
	v := w.addViewer(viewerSession(1), netem.Shape{})
	v.watch(0)
	w.run(4 * time.Second)
	w.cameras[1].client.TakeFloor(0, 0)
	w.run(time.Millisecond)
	v.notices = nil
	v.watch(1)
	w.run(3 * time.Second)
	v.expect(1, protocol.Low, protocol.SourceStalled)
}

func TestASendersOwnStatusEnds(t *testing.T) {
	for _, reason := range []protocol.Reason{protocol.RateLimited, protocol.Full} {
		w := newWorld(t)
		w.newShard(1)
		if reason == protocol.Full {
			w.addCamera(2, 1)
			w.run(time.Second)
		}
		camera := w.addCamera(1, 1)
		told := func() (last protocol.Reason) {
			for _, m := range camera.notices {
				if m.Type == protocol.Status && m.Source == 1 {
					last = m.Reason
				}
			}
			return last
		}
		if reason == protocol.RateLimited {
			*inner[ratelimit.Bucket](camera.client, "publisher.rate") = ratelimit.Bucket(w.now.Add(time.Second))
		}
		if w.run(300 * time.Millisecond); told() != reason {
			t.Fatalf("it was told %q, not %q", told(), reason)
		}
		if reason == protocol.Full {
			w.cameras[0].client.Publish(nil)
		}
		if w.run(2 * overRateNotice); told() != "" {
			t.Errorf("%q has not ended", told())
		}
	}
}

func TestAStatusEndsInAnotherRoom(t *testing.T) {
	w := newWorld(t)
	w.addCameras(1)
	v := w.addViewer(viewerSession(1), netem.Shape{})
	v.watch(1)
	v.client.SetPhase(w.now, media.Rehearsing, nil)
	w.run(2 * time.Second)
	v.expect(1, media.NoLayer, protocol.SourceUnknown)
	v.client.SetPhase(w.now, media.Live, nil)
	w.run(3 * time.Second)
	v.expect(1, protocol.High, "")
}
