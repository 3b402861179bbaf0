package edge

import (
	"testing"
	"time"

	"trunkline/internal/edge/feed"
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
