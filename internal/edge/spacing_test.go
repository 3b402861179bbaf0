package edge

import (
	"testing"
	"time"

	"trunkline/internal/feed"
	"trunkline/internal/lab/netem"
	"trunkline/internal/webrtc/feedback"
	"trunkline/protocol"
)

// newLecture has one camera, whose keyframes are 150 kB, and a first viewer.
func newLecture(t *testing.T, people int) (w *world, high *encoder, first *viewer) {
	t.Helper()
	w = newWorld(t)
	high = &w.addCamera(1, 1).layers[protocol.High]
	high.interval, high.meanBytes = 100*ms, 25_000
	w.shard.Handle(w.now, feed.CountChanged{Meeting: room, Count: people})
	first = w.addViewer(viewerSession(1), netem.Shape{})
	first.watch(1)
	w.run(2 * time.Second)
	high.key = true
	w.run(2 * time.Second)
	return w, high, first
}

func TestALargeMeetingsNewcomersShareLargeKeyframesAndSeeTheBaseLayerMeanwhile(t *testing.T) {
	w, high, _ := newLecture(t, 3000)
	before := len(high.asked)
	var newcomers []*viewer
	for range 24 {
		v, at := w.addViewer(viewerSession(1), netem.Shape{}), w.now
		v.watch(1)
		newcomers = append(newcomers, v)
		if w.run(500 * ms); len(v.frames(1, at)) == 0 {
			t.Errorf("newcomer %d has had no picture", len(newcomers))
		}
		if len(newcomers) == 1 {
			v.expect(1, protocol.Low, protocol.SourceStalled)
		}
	}
	w.run(5 * time.Second)
	for _, v := range newcomers {
		v.expect(1, protocol.High, "")
	}
	if asked := len(high.asked) - before; asked > 3 {
		t.Errorf("12 s of newcomers cost %d large keyframes", asked)
	}
}

func TestASmallMeetingsNewcomerGetsALargeKeyframeAtOnce(t *testing.T) {
	w, _, _ := newLecture(t, 5)
	v := w.addViewer(viewerSession(1), netem.Shape{})
	v.watch(1)
	w.run(time.Second)
	v.expect(1, protocol.High, "")
}

func TestAClientThatAsksTooSoonForALargeKeyframeIsMendedOnTheBaseLayerOnce(t *testing.T) {
	w, high, v := newLecture(t, 3000)
	before := len(high.asked)
	ask := func() {
		v.sendRTCP(feedback.AppendPLI(nil, 1, firstSlotSSRC))
		w.run(time.Second)
	}
	ask()
	if v.expect(1, protocol.Low, protocol.SourceStalled); len(high.asked) > before {
		t.Error("everybody was sent a large keyframe")
	}
	w.run(3 * time.Second)
	for range 10 {
		v.expect(1, protocol.High, "")
		ask()
	}
	if asked := len(high.asked) - before; asked < 2 || asked > 3 {
		t.Errorf("14 s of requests brought %d large keyframes", asked)
	}
}
