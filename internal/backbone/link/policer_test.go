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

var (
	wideTrunk    = netem.Shape{Capacity: 400 * units.Mbps, Queue: 10 * time.Millisecond, Delay: 20 * time.Millisecond}
	policedTrunk = netem.Shape{Capacity: 2 * units.Mbps, Policer: 60_000, Delay: wideTrunk.Delay}
)

func (e *end) expectLimit(t *testing.T, capacity units.Rate) {
	t.Helper()
	if keep := e.estimator.Budget().Keep; keep > capacity || keep < capacity.Times(0.8) {
		t.Errorf("the budget is %v of %v", keep, capacity)
	}
}

func TestAPolicerIsFoundBeforeTheFirstLoad(t *testing.T) {
	measuredPair(t, policedTrunk, 1).a.expectLimit(t, policedTrunk.Capacity)
}

func TestAPolicerOnOneWayHasTheIdleWayChecked(t *testing.T) {
	for _, both := range []bool{true, false} {
		p := measuredPair(t, wideTrunk, 1)
		p.a.grants(20)
		p.b.grants(1)
		p.run(time.Second)
		if p.a.path.SetShape(policedTrunk); both {
			p.reshape(policedTrunk)
		}
		for frame := range media.Seq(50) {
			p.a.sendRun(10*frame, 10, protocol.Medium, false)
			p.run(20 * time.Millisecond)
		}
		if p.a.expectLimit(t, policedTrunk.Capacity); both {
			p.b.expectLimit(t, policedTrunk.Capacity)
		} else if budget := p.b.estimator.Budget(); budget != congestion.Unconstrained {
			t.Errorf("the way with no policer has a budget of %v", budget)
		}
	}
}

func TestReplaysDoNotOverflowALoadedTrunk(t *testing.T) {
	const packets = 3000
	measured := measuredPair(t, wideTrunk, 1)
	measured.a.grants(100)
	next := newPair(t, wideTrunk, 2, true)
	next.run(time.Second)
	next.a.Succeed(next.now, measured.a.Limit(congestion.InheritedEstimate{}))
	for name, p := range map[string]*pair{"measured": measured, "next": next} {
		p.a.sendRun(0, packets, protocol.Low, true)
		// Repairs would take a round trip more.
		if p.run(wideTrunk.Delay + wideTrunk.Capacity.Times(0.8).Time(packets*1100)); len(p.b.arrived) != packets {
			t.Errorf("%d of %d packets crossed the %s link", len(p.b.arrived), packets, name)
		}
	}
}

func TestParityYieldsToBaseLayersThatWait(t *testing.T) {
	p := measuredPair(t, netem.Shape{Capacity: 300 * units.Kbps, Queue: 200 * time.Millisecond, Delay: wideTrunk.Delay}, 1)
	for seq := range media.Seq(14) {
		header := wire.MediaHeader{Header: media.Header{Seq: seq, Key: true, Last: true}, Trail: wire.Trail{ActiveSpeaker: true}}
		p.a.SendMedia(p.now, &header, make([]byte, 1000))
	}
	if p.run(time.Second); len(p.b.arrived) != 14 || p.a.bytes[wire.FEC] > 3500 {
		t.Errorf("%d of 14 packets arrived, beside %d bytes of parity", len(p.b.arrived), p.a.bytes[wire.FEC])
	}
}
