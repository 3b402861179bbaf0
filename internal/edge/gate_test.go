package edge

import (
	"testing"
	"time"

	"trunkline/internal/feed"
	"trunkline/internal/lab/netem"
	"trunkline/protocol"
)

func TestANewSenderIsNotAskedWithinASecondOfItsJoin(t *testing.T) {
	w := newWorld(t)
	w.run(5 * time.Second)
	camera, joined := w.addCamera(1, 1), w.now
	w.run(100 * ms)
	session := viewerSession(1)
	session.Resumed = true // so that no cached keyframe will do
	w.addViewer(session, netem.Shape{}).watch(1)
	w.run(2 * time.Second)
	if asked := camera.layers[protocol.High].asked; len(asked) == 0 || asked[0].Sub(joined) < feed.KeyframeInterval {
		t.Errorf("it joined at %d, and was asked at %d", joined, asked)
	}
}

func TestAJoinThatWasGivenUpTakesNoKeyframeRequestsFromTheLiveSender(t *testing.T) {
	w := newWorld(t)
	live := w.addCamera(1, 2)
	w.run(2 * time.Second)
	w.addCamera(1, 2).client.Detach(false)
	w.cameras = []*camera{live}
	v := w.addResumed()
	v.watch(1)
	w.run(2 * time.Second)
	v.expect(1, protocol.High, "")
}

func TestAMovedSenderIsAskedASecondAfterItLastWas(t *testing.T) {
	for unasked, want := range map[time.Duration]time.Duration{0: feed.KeyframeInterval, 400 * ms: feed.KeyframeInterval - 400*ms, time.Minute: 200 * ms} {
		w := newWorld(t)
		w.run(5 * time.Second)
		camera, joined := w.addCameraWith(1, 2, []SendLayer{{RID: "0"}, {RID: "1"}, {RID: "2", Unasked: unasked}}), w.now
		w.run(100 * ms)
		w.addResumed().watch(1)
		w.run(2 * time.Second)
		if asked := camera.layers[protocol.High].asked; len(asked) == 0 || asked[0].Sub(joined) < want || asked[0].Sub(joined) > want+50*ms {
			t.Errorf("unasked for %v, it joined at %d and was asked at %d", unasked, joined, asked)
		}
	}
}

func TestAFailedRelaysClientsShareOneKeyframe(t *testing.T) {
	w := newWorld(t)
	camera := w.addCamera(1, 1)
	w.run(5 * time.Second)
	w.addResumed().watch(1)
	w.run(80 * ms)
	last := w.addResumed()
	last.watch(1)
	w.run(300 * ms)
	if last.expect(1, protocol.High, ""); len(camera.layers[protocol.High].asked) != 1 {
		t.Errorf("asked at %d", camera.layers[protocol.High].asked)
	}
}
