package link

import (
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
	"trunkline/internal/base/wire"
	"trunkline/internal/lab/netem"
)

func TestATickDoesNotSlowAPacedTrunk(t *testing.T) {
	const packets, rate = 100, 8 * units.Mbps
	for _, tick := range []time.Duration{4 * time.Millisecond, 12 * time.Millisecond, 60 * time.Millisecond} {
		p := newPair(t, netem.Shape{}, 1, true)
		p.run(100 * time.Millisecond)
		p.a.pacer.SetRate(rate)
		p.a.pacer.SetQueue(0)
		for seq := range media.Seq(packets) {
			p.a.SendMedia(p.now, &wire.MediaHeader{Header: media.Header{Seq: seq + 1}}, make([]byte, 1000))
		}
		start, before := p.now, p.a.bytes[wire.Media]
		for p.a.flushMedia(p.now); p.a.next(classAudio) != nil; p.a.flushMedia(p.now) {
			p.now = min(p.now.Add(tick), p.a.SendBy())
		}
		if sent, took := p.a.bytes[wire.Media]-before, p.now.Sub(start); sent < packets*1000 || took > rate.Time(sent)*5/4 {
			t.Errorf("with a tick of %v it sent %d bytes in %v", tick, sent, took)
		}
	}
}
