package edge

import (
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/internal/lab/netem"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

func TestLossySender(t *testing.T) {
	w := newWorld(t)
	camera := w.addCamera(1, 1)
	v := w.addViewer(viewerSession(1), netem.Shape{})
	v.watch(1)
	w.run(100 * ms)
	camera.loss = 0.03
	w.run(10 * time.Second)
	if len(v.played) < 298 || camera.nacked == 0 || camera.nacked > 150 || camera.feedback < 100 || camera.reports < 30 {
		t.Errorf("%d of 303 frames after %d NACKs, %d reports of arrivals and %d of reception",
			len(v.played), camera.nacked, camera.feedback, camera.reports)
	}
}

func TestALayersVeryFirstPacketsAreAskedForAgain(t *testing.T) {
	for lost := range mostBeforeFirst + 1 {
		w := newWorld(t)
		camera := w.addCamera(1, 2)
		v := w.addViewer(viewerSession(1), netem.Shape{})
		v.watch(1)
		e := &camera.layers[protocol.High]
		first := e.seq
		w.streams[streamID{1, protocol.High}] = &assembly{incarnation: 2, next: media.FirstCycle + media.Seq(first), waiting: map[media.Seq]*media.Packet{}}
		camera.loss = 1
		camera.encode(e, int(protocol.High))
		camera.loss = 0
		for seq := first + uint16(lost); seq != e.seq; seq++ {
			camera.send(e.sent[seq], testFormats.RID)
		}
		w.run(300 * ms)
		if len(v.played) == 0 || camera.nacked != lost {
			t.Errorf("with %d lost, %d were asked for and %d frames played", lost, camera.nacked, len(v.played))
		}
	}
}

func TestRatesAreMeasuredAndKeyframesDoNotInflateThem(t *testing.T) {
	w := newWorld(t)
	camera := w.addCamera(1, 1)
	camera.layers[protocol.High].meanBytes *= 2
	want := usualRates
	want[protocol.High] *= 2
	for range 20 {
		w.run(time.Second / 2)
		if w.now > mono.Time(time.Hour+time.Second) {
			for layer, rate := range w.directory[1].Rates {
				if rate < want[layer].Times(0.75) || rate > want[layer].Times(1.2) {
					t.Fatalf("layer %d is announced at %v, want about %v", layer, rate, want[layer])
				}
			}
		}
	}
}

func TestSenderFarOverItsRateIsCutDownAndTold(t *testing.T) {
	w := newWorld(t)
	camera := w.addCamera(1, 1)
	camera.layers[protocol.High].meanBytes *= 40
	var passed int
	w.request = func(r feed.Request) {
		if packet, ok := r.(*media.Packet); ok {
			passed += len(packet.Payload)
		}
	}
	w.run(2 * time.Second)
	told := slices.ContainsFunc(camera.notices, func(m protocol.Message) bool { return m.Reason == protocol.RateLimited })
	if most := MaxSendRate.Bytes(2*time.Second + sendBurst); passed == 0 || passed > most || !told || camera.nacked > 1000+maxMissing {
		t.Errorf("%d bytes passed, of at most %d; told: %v; %d NACKs", passed, most, told, camera.nacked)
	}
}
