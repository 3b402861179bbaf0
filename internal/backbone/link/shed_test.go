package link

import (
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
	"trunkline/internal/base/wire"
	"trunkline/internal/lab/netem"
	"trunkline/protocol"
)

// shedder carries only one source.
type shedder struct {
	Handler
	kept media.SourceKey
}

func (s shedder) Carries(header *wire.MediaHeader) bool { return header.Source == s.kept }

func TestAStreamThatIsLetBackWaitsBehindNoneOfItsOldPackets(t *testing.T) {
	shape := netem.Shape{Capacity: 300 * units.Kbps, Queue: 200 * time.Millisecond, Delay: wideTrunk.Delay}
	p, kept := measuredPair(t, shape, 1), media.SourceKey{ID: 1}
	cut := shape
	cut.Loss = 1
	p.a.path.SetShape(cut)
	p.a.sendRun(0, 30, protocol.Low, false)
	p.a.SendMedia(p.now, &wire.MediaHeader{Header: media.Header{Source: kept, Seq: 50}}, make([]byte, 1000))
	p.run(200 * time.Millisecond)
	p.a.path.SetShape(shape)
	p.a.handler = shedder{p.a, kept}
	p.a.ForgetShed()
	p.a.handler = p.a
	p.a.sendRun(100, 1, protocol.Low, false)
	p.run(250 * time.Millisecond)
	if len(p.b.arrived[50]) != 1 || len(p.b.arrived[100]) != 1 {
		t.Errorf("the other stream's packet came at %v, and the new one at %v", p.b.arrived[50], p.b.arrived[100])
	}
	if p.run(time.Second); len(p.b.arrived) != 2 {
		t.Errorf("%d packets crossed", len(p.b.arrived))
	}
}
