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

// Live packets wait for their silences all the time, on a trunk with room to spare.
func TestABaseLayersReplayWaitsNoLongerForSilenceThanALivePacket(t *testing.T) {
	const replayed, step = 5000, 10 * time.Millisecond
	p := measuredPair(t, wideTrunk, 1)
	p.a.grants(1)
	for i := range media.Seq(20) {
		p.a.sendRun(10*i, 2, protocol.High, false)
		p.a.sendRun(1000+2*i, 2, protocol.Low, false)
		if i == 20-media.Seq((mostGuardInterval+wideTrunk.Delay)/step)-2 {
			p.a.SendMedia(p.now, &wire.MediaHeader{Header: media.Header{Seq: replayed}, Trail: wire.Trail{Replay: true}}, make([]byte, 1000))
		}
		p.run(step)
	}
	if p.b.arrived[replayed] == nil {
		t.Error("the replay has not come")
	}
}
