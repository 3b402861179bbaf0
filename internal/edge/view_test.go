package edge

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/switching"
	"trunkline/internal/feed"
	"trunkline/internal/lab/netem"
	"trunkline/protocol"
)

const ms = time.Millisecond

func TestNewcomerStartsFromTheCacheOrAsksOnce(t *testing.T) {
	w := newWorld(t)
	w.addCameras(1)
	w.run(500 * ms)
	early := w.addViewer(viewerSession(1), netem.Shape{})
	early.watch(1)
	w.run(60 * ms)
	if last := early.played[len(early.played)-1]; w.keyAsks != 0 || last.at != last.captured {
		t.Fatalf("after %d requests the picture is %v old", w.keyAsks, last.at.Sub(last.captured))
	}
	w.run(2 * time.Second)
	for range 50 {
		w.addViewer(viewerSession(1), netem.Shape{}).watch(1)
	}
	w.run(50 * ms)
	for _, v := range w.viewers {
		v.expect(1, protocol.High, "")
	}
	if w.keyAsks != 1 || early.senderReports == 0 {
		t.Errorf("%d keyframe requests, %d sender reports", w.keyAsks, early.senderReports)
	}
}

func TestExplicitSwitch(t *testing.T) {
	w := newWorld(t)
	w.addCameras(4)
	w.cameras[0].client.TakeFloor(0, 0)
	w.run(2 * time.Second)
	v := w.addViewer(viewerSession(3), netem.Shape{})
	v.watch(1, 1, 2, 3)
	w.run(2 * time.Second)
	if w.watch.SpeakerLayers != media.Only(protocol.High) || w.wanted[1] != media.Only(protocol.High) || w.wanted[4] != 0 {
		t.Fatalf("watch %+v, wants %v", w.watch, w.wanted)
	}

	start := w.now
	w.cameras[1].client.TakeFloor(0, 0)
	w.run(100 * ms)
	v.expect(2, protocol.Low, "")
	v.watch(2, 1, 2, 3)
	w.run(200 * ms)
	v.expect(1, protocol.Low, "")
	v.expect(2, protocol.High, "")
	for id := range protocol.SourceID(3) {
		frames := v.frames(id+1, 0)
		if gap := v.longestGap(id+1, start); gap > 110*ms || slices.ContainsFunc(frames, func(p played) bool { return p.slot != frames[0].slot }) {
			t.Errorf("source %d froze for %v or changed its slot", id+1, gap)
		}
	}

	// A stage that stays behind when the floor moves on is pinned, and no longer fetches speakers.
	for _, speaker := range w.cameras[2:] {
		speaker.client.TakeFloor(0, 0)
		w.run(time.Second)
	}
	if w.watch.SpeakerLayers != 0 || len(v.frames(4, 0)) != 0 {
		t.Errorf("watch %+v, and %d frames that nobody asked for", w.watch, len(v.frames(4, 0)))
	}
	for _, c := range w.cameras {
		c.client.Detach(true)
	}
	v.client.Detach(true)
	w.run(ms)
	if w.watch.Clients != 0 || w.shard.held() != 0 {
		t.Errorf("something is left of the meeting: %+v", w.watch)
	}
}

// followerAwaitingAKeyframe has a viewer follow source 1, and then gives the floor to source 2, which ignores requests.
func followerAwaitingAKeyframe(t *testing.T) (*world, *viewer) {
	w := newWorld(t)
	w.addCameras(2)
	w.cameras[0].client.TakeFloor(0, 0)
	v := w.addViewer(viewerSession(1), netem.Shape{})
	v.watch(0)
	w.run(3 * time.Second)
	w.cameras[1].deaf = true
	w.cameras[1].client.TakeFloor(0, 0)
	return w, v
}

func TestFollowerKeepsTheOldSpeakerUntilTheNewOneDecodes(t *testing.T) {
	w, v := followerAwaitingAKeyframe(t)
	w.run(500 * ms)
	v.expect(1, protocol.High, "")
	w.cameras[1].layers[protocol.High].key = true
	w.run(200 * ms)
	v.expect(1, media.NoLayer, "")
	v.expect(2, protocol.High, "")
	if first := v.frames(2, 0)[0]; first.at != first.captured {
		t.Errorf("the new speaker's keyframe waited %v", first.at.Sub(first.captured))
	}
}

func TestAFollowerIsToldOfANewSpeakerThatGoesOutOfReach(t *testing.T) {
	w, v := followerAwaitingAKeyframe(t)
	w.run(50 * ms)
	w.change(2, func(e *feed.SourceChanged) { e.Unreachable = true })
	w.run(200 * ms)
	if told := v.statuses(2); len(told) != 1 || told[0].Reason != protocol.SourceUnreachable {
		t.Errorf("it was told %+v", told)
	}
}

// The viewers check order, chains and counters on every packet, across the wraps of all of them.
func TestRandomViews(t *testing.T) {
	w := newWorld(t)
	w.addCameras(5)
	for range 3 {
		v := w.addViewer(viewerSession(3), netem.Shape{Delay: 5 * ms, Loss: 0.01})
		*inner[uint16](v.client, "subscriber.out.history.next") = 65000
		for i := range v.slots {
			slot := fmt.Sprint("subscriber.slots.", i)
			*inner[uint16](v.client, slot+".seq"), *inner[uint16](v.client, slot+".rtxSeq") = 65400, 65530
		}
	}
	pick := func() protocol.SourceID { return protocol.SourceID(w.random.IntN(6)) }
	for range 150 {
		w.viewers[w.random.IntN(3)].watch(pick(), pick(), pick(), pick())
		i := w.random.IntN(5)
		if c := w.cameras[i]; w.random.IntN(10) == 0 {
			c.client.Detach(false)
			w.cameras = slices.Delete(w.cameras, i, i+1)
			w.addCamera(c.id, w.directory[c.id].Incarnation+1)
		} else {
			c.client.TakeFloor(0, 0)
		}
		w.run(time.Duration(40+w.random.IntN(200)) * ms)
	}
	for _, v := range w.viewers {
		v.watch(1, 2, 3)
	}
	w.run(2500 * ms)
	for _, v := range w.viewers {
		if v.longestGap(1, w.now.Add(-time.Second)) > 200*ms || v.longestGap(3, w.now.Add(-time.Second)) > 200*ms {
			t.Error("a viewer has not settled")
		}
	}
}

func TestResume(t *testing.T) {
	for name, c := range map[string]struct{ marks, intact bool }{"intact": {true, true}, "broken": {true, false}, "blind": {}} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.addCameras(1)
			w.run(400 * ms) // so that its gate is open by the move, and its first keyframe is still cached
			old := w.addViewer(viewerSession(1), netem.Shape{})
			old.watch(1)
			w.run(200 * ms)
			old.client.Detach(false)
			w.run(500 * ms)
			w.keyAsks = 0

			id, session := streamID{1, protocol.High}, viewerSession(1)
			if session.Resumed = true; c.marks {
				session.Marks = []protocol.Mark{{Source: 1, Origin: old.had[id], Intact: c.intact}}
			}
			v, moved := w.addViewer(session, netem.Shape{}), w.now
			if v.had = old.had; c.intact {
				v.chain, v.intact = old.chain, true
			}
			v.watch(1)
			w.run(300 * ms)
			v.expect(1, protocol.High, "")
			if replayed := v.played[0].captured < moved; replayed != c.intact || (w.keyAsks == 0) != c.intact {
				t.Errorf("replayed: %v, after %d keyframe requests", replayed, w.keyAsks)
			}
		})
	}
}

func TestEveryShortfallHasItsReason(t *testing.T) {
	w := newWorld(t)
	w.addCameras(3)
	v := w.addViewer(viewerSession(2), netem.Shape{})
	foreign := viewerSession(1)
	foreign.Down.Codecs = []Format{{Codec: media.H264, PayloadType: 100}}
	other := w.addViewer(foreign, netem.Shape{})
	other.watch(1)
	v.watch(1, 9, 2)
	w.run(2 * time.Second)
	other.expect(1, media.NoLayer, protocol.CodecUnsupported)
	v.expect(9, media.NoLayer, protocol.SourceUnknown)
	v.expect(2, media.NoLayer, protocol.NoSlot)
	v.watch(1, 2)

	camera := w.cameras[0]
	entry := func(edit func(*feed.SourceChanged)) func() { return func() { w.change(1, edit) } }
	silence := func(layers media.LayerSet) func() {
		return func() {
			for layer := range camera.layers {
				e := &camera.layers[layer]
				e.key, e.off = e.key || e.off, layers.Has(protocol.Layer(layer))
			}
		}
	}
	high := media.Only(protocol.High)
	for _, step := range []struct {
		do     func()
		layer  protocol.Layer
		reason protocol.Reason
	}{
		{entry(func(e *feed.SourceChanged) { e.Withheld = high }), protocol.Medium, protocol.TrunkCongested},
		{entry(func(e *feed.SourceChanged) { e.Withheld = media.AllLayers }), media.NoLayer, protocol.TrunkCongested},
		{entry(func(e *feed.SourceChanged) { e.Withheld = 0 }), protocol.High, ""},
		{entry(func(e *feed.SourceChanged) { e.Unreachable = true }), media.NoLayer, protocol.SourceUnreachable},
		{entry(func(e *feed.SourceChanged) { e.Unreachable = false }), protocol.High, ""},
		{silence(high), protocol.Medium, protocol.LayerNotSent},
		{silence(0), protocol.High, ""},
		{silence(media.AllLayers), media.NoLayer, protocol.SourceStalled},
		{silence(0), protocol.High, ""},
		{func() { camera.client.Publish(nil) }, media.NoLayer, protocol.SourceUnknown},
	} {
		step.do()
		w.run(2500 * ms)
		v.expect(1, step.layer, step.reason)
		v.expect(2, protocol.Low, "")
		if step.reason == protocol.TrunkCongested && !w.wanted[1].Has(protocol.High) {
			t.Error("a withheld layer is no longer wanted, and so would not come back")
		}
	}
}

func TestTileFallsBackFromTheCacheWhenItsLayerIsWithheld(t *testing.T) {
	w := newWorld(t)
	w.addCameras(1)
	v := w.addViewer(viewerSession(1), netem.Shape{})
	v.client.SetView(w.now, protocol.View{Tiles: []protocol.Tile{{Source: 1, Layer: protocol.Medium}}})
	w.run(500 * ms)
	w.cameras[0].deaf = true
	w.change(1, func(e *feed.SourceChanged) { e.Withheld = media.Only(protocol.Medium) })
	w.run(10 * ms)
	v.expect(1, protocol.Low, protocol.TrunkCongested)
}

func TestPausedLayerGivesWayButAStillPictureDoesNot(t *testing.T) {
	w := newWorld(t)
	camera := w.addCamera(1, 1)
	v := w.addViewer(viewerSession(1), netem.Shape{})
	v.watch(1)
	w.run(time.Second)
	usual := camera.layers
	v.played = nil // it opened with the base layer
	for layer := range camera.layers {
		camera.layers[layer].interval = 1500 * ms
	}
	asks := w.keyAsks
	w.run(5 * time.Second)
	if w.keyAsks != asks || slices.ContainsFunc(v.played, func(p played) bool { return p.layer != protocol.High }) {
		t.Fatalf("a still picture cost %d keyframe requests, or its layer", w.keyAsks-asks)
	}
	for layer := range camera.layers {
		camera.layers[layer].interval, camera.layers[layer].nextAt = usual[layer].interval, w.now
	}
	w.run(time.Second)
	w.stuck = media.Only(protocol.High)
	start := w.now
	w.run(2 * time.Second)
	if gap := v.longestGap(1, start); gap > 750*ms {
		t.Errorf("nothing played for %v", gap)
	}
}

func TestCacheOfAStreamThatStopsIsLetGo(t *testing.T) {
	w := newWorld(t)
	w.addCameras(1)
	w.run(time.Second)
	w.stuck = media.Only(protocol.High)
	w.run(3 * time.Second)
	src := w.shard.meetings[room].video.Source(1)
	if inner[switching.Stream](src, "streams.2.Stream").Recent != nil || inner[switching.Stream](src, "streams.0.Stream").Recent == nil {
		t.Error("the shard should hold the frames of the live layer only")
	}
}

func TestAStillScreenKeepsItsPicture(t *testing.T) {
	w := newWorld(t)
	screen := w.addCamera(1, 1)
	screen.client.Publish([]protocol.Publication{{MID: "0", Kind: protocol.Screen, Source: 1, Incarnation: 2}})
	v := w.addViewer(viewerSession(1), netem.Shape{})
	v.watch(1)
	for _, reason := range []protocol.Reason{"", protocol.SourceStill, ""} {
		for layer := range screen.layers {
			screen.layers[layer].off = reason != ""
		}
		w.run(5 * time.Second)
		if playing, told := v.client.playing(1), v.client.Inspect(v.now).Slots[0].Reason; playing != protocol.High || told != reason {
			t.Errorf("it plays %v and was told %q, not %q", playing, told, reason)
		}
	}
}

func TestBaseLayerStandsInForOneThatDoesNotStart(t *testing.T) {
	w := newWorld(t)
	w.addCameras(1)
	w.run(2 * time.Second)
	w.cameras[0].deaf = true
	v := w.addViewer(viewerSession(1), netem.Shape{})
	v.watch(1)
	w.run(time.Second)
	w.cameras[0].layers[protocol.Low].key = true
	w.run(1500 * ms)
	v.expect(1, protocol.Low, protocol.SourceStalled)
	w.cameras[0].deaf = false
	w.run(1500 * ms)
	v.expect(1, protocol.High, "")
}

// A page may take the new speaker out of its tiles as soon as it hears of the floor.
func TestAFollowerThatDropsTheNewSpeakersTileGoesOnSeeingThem(t *testing.T) {
	for _, after := range []time.Duration{ms, 64 * ms, 300 * ms} {
		for _, tiles := range [][]protocol.SourceID{nil, {1}} {
			w := newWorld(t)
			w.addCameras(2)
			w.cameras[0].client.TakeFloor(0, 0)
			v := w.addViewer(viewerSession(2), netem.Shape{})
			v.watch(0, 2)
			w.run(3 * time.Second)
			start := w.now
			w.cameras[1].deaf = true
			w.cameras[1].client.TakeFloor(0, 0)
			w.run(after)
			v.watch(0, tiles...)
			w.run(1200 * ms)
			if gap := v.longestGap(2, start); gap > freeze {
				t.Errorf("with tiles %v after %v, the new speaker was unseen for %v", tiles, after, gap)
				continue
			}
			w.cameras[1].layers[protocol.High].key = true
			w.run(200 * ms)
			v.expect(2, protocol.High, "")
		}
	}
}
