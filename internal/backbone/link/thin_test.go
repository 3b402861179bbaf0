package link

import (
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
	"trunkline/internal/base/wire"
	"trunkline/internal/congestion"
	"trunkline/internal/lab/netem"
	"trunkline/protocol"
)

var lowBandwidthTrunk = netem.Shape{Capacity: 2 * units.Mbps, Queue: 50 * time.Millisecond, Delay: 20 * time.Millisecond}

func measuredPair(t *testing.T, shape netem.Shape, seed uint64) *pair {
	p := newPair(t, shape, seed, true)
	p.a.estimator.ProbeAtStartup()
	p.run(2 * time.Second)
	return p
}

// grants counts the base and the higher layers that so many cameras get.
func (e *end) grants(cameras int) (base, higher int) {
	wants := make([]congestion.Want, cameras)
	for i := range wants {
		wants[i] = congestion.Want{Wanted: media.Only(protocol.Medium), Rates: [3]units.Rate{150 * units.Kbps, 250 * units.Kbps}}
	}
	e.Allocate(wants, 0)
	for _, want := range wants {
		base, higher = base+int(want.Granted&1), higher+int(want.Granted>>1)
	}
	return base, higher
}

func (e *end) sendRun(first, count media.Seq, layer protocol.Layer, replay bool) {
	for seq := first; seq < first+count; seq++ {
		e.SendMedia(e.pair.now, &wire.MediaHeader{Header: media.Header{Layer: layer, Seq: seq}, Trail: wire.Trail{Replay: replay}}, make([]byte, 1000))
	}
}

func TestABacklogShedsNoBaseLayer(t *testing.T) {
	p := measuredPair(t, lowBandwidthTrunk, 1)
	_, before := p.a.grants(3)
	for round := range media.Seq(4) {
		p.a.sendRun(150*round, 150, protocol.High, true)
		p.run(600 * time.Millisecond)
	}
	_, after := p.a.grants(3)
	if base, _ := p.a.grants(9); base != 9 || after >= before {
		t.Errorf("%d of 9 base layers; %d higher ones before the backlog and %d after", base, before, after)
	}
}

func TestAReplayHoldsUpNoLiveBaseLayer(t *testing.T) {
	p := measuredPair(t, lowBandwidthTrunk, 1)
	sent := p.now
	p.a.sendRun(1, 100, protocol.Low, true)
	p.a.sendRun(1000, 1, protocol.Low, false)
	if p.run(time.Second); len(p.b.arrived) != 101 || p.b.arrived[1000][0].Sub(sent) > 4*lowBandwidthTrunk.Delay {
		t.Errorf("%d packets arrived, the live one at %v of %v", len(p.b.arrived), p.b.arrived[1000], sent)
	}
}

func TestALongerRouteLowersNoIdleTrunk(t *testing.T) {
	for seed := range uint64(20) {
		shape := netem.Shape{Delay: 20 * time.Millisecond, Jitter: time.Duration(seed%5) * time.Millisecond, Loss: 0.01}
		p := measuredPair(t, shape, seed)
		shape.Delay += 130 * time.Millisecond
		p.reshape(shape)
		for range 60 {
			p.run(trunkHeartbeat)
			if base, higher := p.a.grants(6); base+higher != 12 {
				t.Fatalf("seed %d: %d base layers and %d higher ones of 6", seed, base, higher)
			}
		}
	}
}

func TestARivalHalvesOnlyAThinTrunk(t *testing.T) {
	lowBandwidth, wide := measuredPair(t, lowBandwidthTrunk, 1).a, measuredPair(t, netem.Shape{Delay: lowBandwidthTrunk.Delay}, 1).a
	lowBandwidth.SetRival(true)
	wide.SetRival(true)
	if _, higher := wide.grants(2); higher != 2 {
		t.Errorf("a wide trunk carries %d of 2 higher layers", higher)
	}
	if base, higher := lowBandwidth.grants(2); base != 2 || higher != 0 || lowBandwidth.estimator.PacingRate() > lowBandwidthTrunk.Capacity/2 {
		t.Errorf("a thin trunk carries %d base and %d higher layers at %v", base, higher, lowBandwidth.estimator.PacingRate())
	}
	if base, _ := lowBandwidth.grants(9); base != 9 || lowBandwidth.estimator.PacingRate() < 9*160*units.Kbps {
		t.Errorf("it carries %d of 9 base layers at %v", base, lowBandwidth.estimator.PacingRate())
	}
	for _, want := range []int{0, 2} { // the other link takes a while to close
		lowBandwidth.pair.run(300 * time.Millisecond)
		lowBandwidth.SetRival(false)
		if _, higher := lowBandwidth.grants(2); higher != want {
			t.Errorf("it carries %d higher layers after its rival, not %d", higher, want)
		}
	}
}

func (p *pair) reshape(shape netem.Shape) {
	p.a.path.SetShape(shape)
	p.b.path.SetShape(shape)
}

func TestAnIdleTrunkLearnsThatItsSqueezeIsOver(t *testing.T) {
	shape := lowBandwidthTrunk
	shape.Capacity = 400 * units.Kbps
	p := measuredPair(t, shape, 1)
	p.a.grants(0)
	p.reshape(netem.Shape{Delay: shape.Delay})
	p.run(2 * time.Second)
	if base, higher := p.a.grants(9); base+higher != 18 {
		t.Errorf("%d base layers and %d higher ones of 9", base, higher)
	}
}

func TestJitterHidesNoSqueezeUnderALightLoad(t *testing.T) {
	for seed := range uint64(20) {
		shape := netem.Shape{Capacity: 8 * units.Mbps, Queue: 50 * time.Millisecond, Delay: 20 * time.Millisecond, Jitter: 4 * time.Millisecond}
		p := measuredPair(t, shape, seed)
		p.a.grants(1)
		for seq := range media.Seq(150) {
			if seq == 100 {
				shape.Capacity = 2500 * units.Kbps
				p.reshape(shape)
			}
			p.a.sendRun(seq, 1, protocol.Low, false)
			p.run(20 * time.Millisecond)
		}
		if pace := p.a.estimator.PacingRate(); pace > shape.Capacity.Times(1.3) {
			t.Errorf("seed %d: paced at %v a second after a fall to %v", seed, pace, shape.Capacity)
		}
	}
}

func TestALinkThatStandsByOverflowsAShallowQueueOnce(t *testing.T) {
	p := measuredPair(t, netem.Shape{Capacity: 3 * units.Mbps, Queue: 10 * time.Millisecond, Delay: lowBandwidthTrunk.Delay}, 1)
	if trains := p.a.bytes[wire.Probe] / (24 * 1000); trains != 1 || p.a.estimator.PacingRate() > 3*units.Mbps {
		t.Errorf("%d trains gave a pace of %v", trains, p.a.estimator.PacingRate())
	}
}
