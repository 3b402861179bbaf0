package link

import (
	"testing"
	"time"

	"trunkline/internal/backbone/wire"
	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
	"trunkline/internal/lab/netem"
)

// Live base layers take all that the trunk may carry, for longer than a packet may wait.
func TestABaseLayersReplayCrossesAFullTrunk(t *testing.T) {
	const replayed, live, size, limit = 20, 400, 1000, 2 * units.Mbps
	p := newPair(t, netem.Shape{Delay: 30 * time.Millisecond}, 1, true)
	p.run(time.Second)
	p.a.SetCap(limit)
	send := func(seq media.Seq, replay bool) {
		p.a.SendMedia(p.now, &wire.MediaHeader{Header: media.Header{Seq: seq}, Trail: wire.Trail{Replay: replay}}, make([]byte, size))
	}
	for seq := range media.Seq(live) {
		send(replayed+seq, false)
		if seq == 20 {
			for seq := range media.Seq(replayed) {
				send(seq, true)
			}
		}
		p.run(limit.Time(size))
	}
	if p.run(time.Second); len(p.b.arrived) != replayed+live {
		t.Errorf("%d of %d packets arrived", len(p.b.arrived), replayed+live)
	}
}
