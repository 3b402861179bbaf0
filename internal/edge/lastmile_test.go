package edge

import (
	"errors"
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
	"trunkline/internal/congestion"
	"trunkline/internal/edge/shedding"
	"trunkline/internal/lab/known"
	"trunkline/internal/lab/netem"
	"trunkline/internal/webrtc/feedback"
	"trunkline/protocol"
)

func TestLossIsRepairedAndLowersNobody(t *testing.T) {
	for name, strip := range map[string]func(*Session){
		"RTX":             func(*Session) {},
		"no RTX":          func(s *Session) { s.Slots[0].RTX, s.Slots[1].RTX = 0, 0 },
		"no transport-cc": func(s *Session) { s.Down.TransportCC = 0 },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.addCameras(2)
			session := viewerSession(2)
			strip(&session)
			v := w.addViewer(session, netem.Shape{Capacity: 25 * units.Mbps, Queue: 50 * ms, Delay: 12 * ms, Loss: 0.02})
			v.watch(1, 2)
			w.run(time.Second)
			start := w.now
			w.run(10 * time.Second)
			if frames := len(v.frames(1, start)); frames < 298 || v.resent == 0 || len(v.statuses(1)) > 0 || v.longestGap(2, start) > 200*ms {
				t.Errorf("%d of 300 frames, %d resends, a gap of %v, notices %v", frames, v.resent, v.longestGap(2, start), v.statuses(1))
			}
		})
	}
}

func TestLostEndOfAStillPictureIsRepaired(t *testing.T) {
	w := newWorld(t)
	w.addCameras(1)
	v := w.addViewer(viewerSession(1), netem.Shape{})
	v.watch(1)
	w.run(time.Second)
	v.path.SetShape(netem.Shape{Loss: 1})
	w.run(34 * ms)
	v.path.SetShape(netem.Shape{})
	for layer := range w.cameras[0].layers {
		w.cameras[0].layers[layer].off = true
	}
	w.run(700 * ms)
	v.played = slices.DeleteFunc(v.played, func(p played) bool { return p.layer == protocol.Low }) // it opened with those
	if sent := int(w.cameras[0].layers[protocol.High].frame); len(v.played) != sent || v.resent == 0 {
		t.Errorf("played %d of %d frames after %d resends", len(v.played), sent, v.resent)
	}
}

func TestAStarvedShardServesAThinLinksBaseLayersFirst(t *testing.T) {
	w := newWorld(t)
	w.addCameras(4)
	w.run(1500 * ms)
	v := w.addViewer(viewerSession(4), netem.Shape{Capacity: 1400 * units.Kbps, Queue: 150 * ms, Delay: 30 * ms})
	v.watch(1, 2, 3, 4)
	w.run(5 * time.Second)
	v.expect(1, protocol.Medium, protocol.LastMileCongested)
	w.governor = new(shedding.Governor)
	w.run(time.Second)
	w.starved = 400 * ms
	w.run(time.Second)
	start := w.now
	w.run(5 * time.Second)
	for source := protocol.SourceID(1); source <= 4; source++ {
		frames := v.frames(source, start)
		if higher := slices.ContainsFunc(frames, func(p played) bool { return p.layer != protocol.Low }); higher || len(frames) == 0 {
			t.Errorf("with no room for the base layers it got %d frames of source %d, and a higher layer: %t", len(frames), source, higher)
		}
	}
	if told := v.statuses(1); told[len(told)-1].Reason != protocol.Overloaded {
		t.Errorf("of the stage it was told %v", told)
	}
	w.starved = 0
	w.run(4 * time.Second)
	v.expect(1, protocol.Medium, protocol.LastMileCongested)
}

func TestAStarvedShardLeavesNoSlotOutOnAnOpenLink(t *testing.T) {
	w := newWorld(t)
	w.governor = new(shedding.Governor)
	w.addCameras(13)
	w.run(1500 * ms)
	v := w.addViewer(viewerSession(13), netem.Shape{Capacity: 25 * units.Mbps, Queue: 50 * ms, Delay: 12 * ms})
	tiles := []protocol.SourceID{2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13}
	v.watch(1, tiles...)
	w.run(5 * time.Second)
	start := w.now
	w.starved = 450 * ms
	w.run(3 * time.Second)
	for _, id := range append(tiles, 1) {
		if gap := v.longestGap(id, start); gap >= time.Second {
			t.Errorf("source %d got nothing for %v", id, gap)
		}
	}
}

func TestThinLinkKeepsBaseLayersAndRecovers(t *testing.T) {
	t.Parallel()
	for draws := range 40 {
		if settled, squeezed, recovered := thinLink(t, draws); !settled || !squeezed || !recovered {
			t.Errorf("run %d: settled in 3 s: %t; played on a squeezed line: %t; recovered in 5 s: %t", draws, settled, squeezed, recovered)
		}
	}
}

func TestALineThatShrinksSharplyAlwaysPlaysItsStage(t *testing.T) {
	known.Bug(t, "bug-a-thin-line-settles-late", "what fits", func(t *testing.T) {
		for draws := 1918; draws < 1918+4000; draws++ { // about one in a thousand shows it, and the first does
			if _, squeezed, _ := thinLink(t, draws); !squeezed {
				t.Fatalf("run %d is not playing what fits, 6 s into the squeeze", draws)
			}
		}
	})
}

func thinLink(t *testing.T, draws int) (settled, squeezed, recovered bool) {
	w := newWorld(t)
	for range draws {
		w.random.Uint64()
	}
	w.addCameras(4)
	phone := netem.Shape{Capacity: 1400 * units.Kbps, Queue: 150 * ms, Delay: 30 * ms, Jitter: 5 * ms, Loss: 0.01}
	w.run(1500 * ms)
	v := w.addViewer(viewerSession(4), phone)
	v.watch(1, 2, 3, 4)
	w.run(time.Second)
	overflowed := v.overflowed
	w.run(2 * time.Second)
	start, notices := w.now, len(v.notices)
	w.run(15 * time.Second)
	v.expect(1, protocol.Medium, protocol.LastMileCongested)
	settled = len(v.notices) == notices
	if v.overflowed > overflowed+3 {
		t.Errorf("%d packets overflowed after the first second", v.overflowed-overflowed)
	}
	for id := range protocol.SourceID(4) {
		if gap := v.longestGap(id+1, start); gap > 400*ms {
			t.Errorf("source %d froze for %v", id+1, gap)
		}
	}

	phone.Capacity = 300 * units.Kbps
	v.path.SetShape(phone)
	w.run(6 * time.Second)
	squeezed = v.differs(1, protocol.Low, protocol.LastMileCongested) == nil && v.differs(4, media.NoLayer, protocol.LastMileCongested) == nil

	phone.Capacity = 5 * units.Mbps
	v.path.SetShape(phone)
	w.run(5 * time.Second)
	lacks := func() error { return errors.Join(v.differs(1, protocol.High, ""), v.differs(4, protocol.Low, "")) }
	recovered = lacks() == nil
	for end := w.now.Add(15 * time.Second); lacks() != nil; w.run(time.Second) {
		if w.now >= end {
			t.Fatalf("run %d, 20 s after the squeeze: %v", draws, lacks())
		}
	}
	return settled, squeezed, recovered
}

func TestThinLinkIsFoundBeforeALateStageStarts(t *testing.T) {
	w := newWorld(t)
	w.addCameras(4)
	w.run(2 * time.Second)
	w.cameras[0].deaf = true
	v := w.addViewer(viewerSession(4), netem.Shape{Capacity: 1400 * units.Kbps, Queue: 150 * ms, Delay: 30 * ms})
	v.watch(1, 2, 3, 4)
	w.run(time.Second)
	overflowed := v.overflowed
	w.cameras[0].deaf = false
	w.run(3 * time.Second)
	v.expect(1, protocol.Medium, protocol.LastMileCongested)
	if v.overflowed != overflowed {
		t.Errorf("%d packets overflowed after the first second", v.overflowed-overflowed)
	}
}

func TestFloodsHurtOnlyTheirClient(t *testing.T) {
	w := newWorld(t)
	w.addCameras(1)
	good, bad := w.addViewer(viewerSession(1), netem.Shape{}), w.addViewer(viewerSession(1), netem.Shape{})
	good.watch(1)
	bad.watch(1)
	w.run(100 * ms)
	start := w.now
	for range 1000 {
		var all []uint16
		for back := uint16(100); back > 0; back-- {
			all = append(all, bad.slots[0].seq-back)
		}
		bad.sendRTCP(feedback.AppendPLI(feedback.AppendNACK(nil, 1, firstSlotSSRC, all), 1, firstSlotSSRC))
		w.run(20 * ms)
	}
	if asked := len(w.cameras[0].layers[protocol.High].asked); asked < 3 || asked > 6 {
		t.Errorf("the sender was asked for %d keyframes in 20 s", asked)
	}
	if bad.wireBytes > good.wireBytes*3/2 || good.longestGap(1, start) > 40*ms {
		t.Errorf("the flood drew %d bytes against %d, and froze the other for %v", bad.wireBytes, good.wireBytes, good.longestGap(1, start))
	}
}

func FuzzReceive(f *testing.F) {
	var arrivals feedback.Arrivals
	arrivals.Record(0, 1e9)
	arrivals.Record(9, 2e9)
	f.Add(arrivals.Append(nil, 1, firstSlotSSRC))
	f.Add(feedback.AppendPLI(feedback.AppendNACK(nil, 1, firstSlotSSRC, []uint16{1, 2}), 1, firstSlotSSRC))
	f.Add([]byte{0x80, testPayload, 0, 1, 0, 0, 0, 0, 0, 0, 0, 100, 0x10, 0, 0})
	f.Fuzz(func(t *testing.T, packet []byte) {
		w := newWorld(t)
		w.addCameras(2)
		good, bad := w.addViewer(viewerSession(1), netem.Shape{}), w.addViewer(viewerSession(1), netem.Shape{})
		good.watch(1)
		bad.watch(1)
		w.run(100 * ms)
		bad.sendRTCP(packet)
		w.cameras[1].client.ReceiveRTCP(w.now, packet)
		w.run(100 * ms)
		good.expect(1, protocol.High, "")
		w.cameras[1].client.ReceiveRTP(w.now, packet)
	})
}

func TestABurstWhoseReportIsLostIsSentAgain(t *testing.T) {
	w := newWorld(t)
	w.addCameras(1)
	w.run(1500 * ms)
	v := w.addViewer(viewerSession(1), netem.Shape{Capacity: 1400 * units.Kbps, Queue: 150 * ms, Delay: 30 * ms})
	v.watch(0, 1)
	w.run(rehearsalSpan / 2)
	v.mute = true
	w.run(300 * ms)
	v.mute = false
	estimator := inner[congestion.AccessEstimator](v.client, "subscriber.access.estimator")
	before := estimator.BurstRate()
	if w.run(time.Second); before != 0 || estimator.BurstRate() < units.Mbps {
		t.Errorf("bursts had proved %v, and now prove %v of 1,400 kbps", before, estimator.BurstRate())
	}
}

func TestALossyLastMileIsShownTheEndOfEachTilesFrame(t *testing.T) {
	for name, transportCC := range map[string]uint8{"transport-cc": testFormats.TransportCC, "no transport-cc": 0} {
		w := newWorld(t)
		w.addCameras(2)
		session := viewerSession(2)
		session.Down.TransportCC = transportCC
		v := w.addViewer(session, netem.Shape{Capacity: 25 * units.Mbps, Queue: 50 * ms, Delay: 12 * ms, Loss: 0.03})
		v.watch(1, 2)
		w.run(2 * time.Second)
		start := w.now
		w.run(30 * time.Second)
		// Without it, the loss of a frame's end shows only with the next frame, and the tile stands for two frames and a round trip.
		long, frames := 0, v.frames(2, start)
		for i := 1; i < len(frames); i++ {
			if frames[i].at.Sub(frames[i-1].at) > 140*ms {
				long++
			}
		}
		if long > 3 || len(frames) < 445 {
			t.Errorf("%s: %d of %d frames came after a long gap", name, long, len(frames))
		}
	}
}
