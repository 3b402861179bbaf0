package link

import (
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/base/wire"
	"trunkline/protocol"
)

// A tile's keyframe waits for its silences, on a trunk with one camera.
func TestANewSpeakersKeyframeWaitsForNoBasePacket(t *testing.T) {
	p := measuredPair(t, wideTrunk, 1)
	p.a.grants(1)
	p.a.sendRun(0, 30, protocol.High, false)
	p.run(time.Millisecond)
	p.a.sendRun(100, 7, protocol.Low, false)
	p.run(time.Millisecond)
	p.a.SendMedia(p.now, &wire.MediaHeader{
		Header: media.Header{Source: media.KeyOf("m", 2), Seq: 200, Layer: protocol.High, First: true, Key: true, Last: true}, Trail: wire.Trail{ActiveSpeaker: true},
	}, make([]byte, 1000))
	if p.run(wideTrunk.Delay + time.Millisecond); p.b.arrived[200] == nil || p.b.arrived[106] != nil {
		t.Errorf("the speaker came at %v, and the tile at %v", p.b.arrived[200], p.b.arrived[106])
	}
	if p.run(mostGuardInterval); p.b.arrived[106] == nil {
		t.Error("the tile waits longer than ever")
	}
}
