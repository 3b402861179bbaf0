package edge

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/notice"
	"trunkline/internal/feed"
	"trunkline/internal/lab/netem"
	"trunkline/protocol"
)

func TestASendersMoveDoesNotPutOffTheNoticeOfALowerLayer(t *testing.T) {
	w := newWorld(t)
	w.addCameras(1)
	w.stuck = media.Only(protocol.High)
	v := w.addViewer(viewerSession(1), netem.Shape{})
	v.watch(1)
	w.run(1500 * ms)
	w.cameras[0].client.Detach(false)
	w.cameras = nil
	w.addCamera(1, 2)
	w.run(time.Second + 400*ms)
	v.expect(1, protocol.Low, protocol.SourceStalled)
}

func TestQuickChangesOfStageDoNotPutOffTheNoticeOfALowerLayer(t *testing.T) {
	for name, tiles := range map[string][]protocol.SourceID{"alone": nil, "from the tiles": {1, 2}} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.addCameras(2)
			w.stuck = media.Only(protocol.High)
			v := w.addViewer(viewerSession(2), netem.Shape{})
			v.watch(1, tiles...)
			w.run(1500 * ms)
			v.watch(2, tiles...)
			w.run(1400 * ms)
			v.expect(2, protocol.Low, protocol.SourceStalled)
		})
	}
}

func (w *world) breakAndPlay(gap, play time.Duration) {
	w.stuck = media.AllLayers
	w.run(gap)
	w.stuck = 0
	for id, stream := range w.streams { // what was held back is lost, and the stream goes on from a keyframe
		stream.recent = nil
		w.shard.Handle(w.now, feed.KeyframeWanted{Source: media.KeyOf(room, id.source), Incarnation: 1, Layer: id.layer, After: w.newest[id]})
	}
	w.run(play)
}

func TestTheStallBeforeABreakCountsTowardsItsNotice(t *testing.T) {
	for stuck, reason := range map[media.LayerSet]protocol.Reason{0: "", media.AllLayers: protocol.SourceStalled} {
		w := newWorld(t)
		w.addCameras(1)
		v := w.addViewer(viewerSession(1), netem.Shape{})
		v.watch(1)
		w.run(2 * time.Second)
		w.breakAndPlay(1400*ms, 200*ms)
		w.stuck = stuck
		w.run(1200 * ms)
		var told protocol.Reason
		for _, notice := range v.statuses(1) {
			told = cmp.Or(notice.Reason, told)
		}
		if told != reason {
			t.Errorf("it was told %q, not %q", told, reason)
		}
	}
}

func TestAStreamThatKeepsBreakingGetsANotice(t *testing.T) {
	w := newWorld(t)
	w.addCameras(1)
	v := w.addViewer(viewerSession(1), netem.Shape{})
	v.watch(1)
	w.run(2 * time.Second)
	breakAndPlay := func() { w.breakAndPlay(800*ms, 400*ms) }
	breakAndPlay()
	v.expect(1, protocol.High, "")
	breakAndPlay()
	breakAndPlay()
	v.expect(1, protocol.High, protocol.SourceStalled)
	w.run(time.Second)
	v.expect(1, protocol.High, "")
}

func TestAFollowersWaitForTheNewSpeakerCountsTowardsTheNoticeOfALowerLayer(t *testing.T) {
	w, v := followerAwaitingAKeyframe(t)
	w.stuck = media.Only(protocol.High)
	w.run(1300 * ms)
	w.cameras[1].layers[protocol.Low].key = true
	w.run(1200 * ms)
	v.expect(2, protocol.Low, protocol.SourceStalled)
}

func TestAStandstillBeforeALowerLayerCountsTowardsItsNotice(t *testing.T) {
	w := newWorld(t)
	w.addCameras(1)
	v := w.addViewer(viewerSession(1), netem.Shape{})
	v.watch(1)
	w.run(2 * time.Second)
	w.stuck = media.AllLayers
	w.run(1300 * ms)
	w.stuck = media.Only(protocol.High)
	w.run(1500 * ms)
	v.expect(1, protocol.Low, protocol.SourceStalled)
}

func TestAFollowersWaitForTheNewSpeakerCountsTowardsTheNoticeOfAStall(t *testing.T) {
	w, v := followerAwaitingAKeyframe(t)
	w.run(notice.StalledAfter - 100*ms)
	v.expect(2, media.NoLayer, "")
	w.run(600 * ms)
	v.expect(2, media.NoLayer, protocol.SourceStalled)
}

func TestAFollowersWaitForTheNewSpeakerDoesNotPutOffANoticeThatIsDue(t *testing.T) {
	for name, lacking := range map[string]protocol.Layer{"of its last stage": protocol.High, "of that tile": protocol.Medium} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.addCameras(2)
			w.cameras[0].client.TakeFloor(0, 0)
			w.stuck = media.Only(lacking)
			v := w.addViewer(viewerSession(2), netem.Shape{})
			v.client.SetView(w.now, protocol.View{Stage: &protocol.Tile{Layer: protocol.High}, Tiles: []protocol.Tile{{Source: 2, Layer: protocol.Medium}}})
			w.run(1500 * ms)
			w.cameras[1].deaf = true
			w.cameras[1].client.TakeFloor(0, 0)
			w.run(50 * ms)
			w.stuck, w.cameras[1].layers[protocol.Medium].key = media.Only(protocol.High), true
			w.run(800 * ms)
			v.expect(2, protocol.Medium, protocol.SourceStalled)
		})
	}
}

func TestMomentsOfTheHighLayerDoNotPutOffTheNoticeOfALowerOne(t *testing.T) {
	w := newWorld(t)
	w.addCameras(1)
	w.stuck = media.Only(protocol.High)
	v := w.addViewer(viewerSession(1), netem.Shape{})
	v.watch(1)
	for range 2 {
		w.run(1400 * ms)
		w.stuck, w.streams[streamID{1, protocol.High}].recent, w.cameras[0].layers[protocol.High].key = 0, nil, true
		w.run(100 * ms)
		if playing := v.client.playing(1); playing != protocol.High {
			t.Fatalf("layer %d plays", playing)
		}
		w.stuck = media.Only(protocol.High)
	}
	if !slices.ContainsFunc(v.statuses(1), func(m protocol.Message) bool { return m.Reason == protocol.SourceStalled }) {
		t.Errorf("it was told %+v", v.statuses(1))
	}
}

// momentOfHigh lets the high layer through from a keyframe, for so long.
func (w *world) momentOfHigh(span time.Duration) {
	w.stuck, w.streams[streamID{1, protocol.High}].recent, w.cameras[0].layers[protocol.High].key = 0, nil, true
	w.run(span)
	w.stuck = media.Only(protocol.High)
}

// toldOfABriefHighLayer returns a viewer whose high layer has played for one moment, and who has a notice of the low one.
func toldOfABriefHighLayer(t *testing.T) (*world, *viewer) {
	w := newWorld(t)
	w.addCameras(1)
	w.stuck = media.Only(protocol.High)
	v := w.addViewer(viewerSession(1), netem.Shape{})
	v.watch(1)
	w.run(time.Second)
	w.momentOfHigh(100 * ms)
	w.run(2 * time.Second)
	v.expect(1, protocol.Low, protocol.SourceStalled)
	v.notices = nil
	return w, v
}

func TestTheNoticeOfALowerLayerStandsUntilTheHighOneIsWhole(t *testing.T) {
	for _, moment := range []time.Duration{100 * ms, 500 * ms} {
		w, v := toldOfABriefHighLayer(t)
		for range 4 {
			start := w.now
			w.momentOfHigh(moment)
			w.run(1200 * ms)
			if !slices.ContainsFunc(v.frames(1, start), func(p played) bool { return p.layer == protocol.High }) {
				t.Fatal("the high layer has not played")
			}
		}
		if slices.ContainsFunc(v.statuses(1), func(m protocol.Message) bool { return m.Reason == "" }) {
			t.Errorf("moments of %v ended the notice: %+v", moment, v.statuses(1))
		}
		w.momentOfHigh(1400 * ms)
		v.expect(1, protocol.High, "")
	}
}

func TestTheNoticeOfALowerLayerEndsWhenTheSourceRestsOnTheHighOne(t *testing.T) {
	w, v := toldOfABriefHighLayer(t)
	w.momentOfHigh(100 * ms)
	w.stuck = media.AllLayers
	w.run(1400 * ms)
	if told := v.statuses(1); len(told) != 1 || told[0].Reason != "" {
		t.Errorf("it was told %+v", told)
	}
}
