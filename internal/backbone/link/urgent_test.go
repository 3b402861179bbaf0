package link

import (
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/base/wire"
	"trunkline/internal/lab/netem"
)

func TestAStagesFrameLeavesWithItsLastPacketUnlessItHasATrunkToCross(t *testing.T) {
	for regions, early := range []int{0, 1} {
		p := newPair(t, netem.Shape{}, 1, false)
		p.run(20 * time.Millisecond)
		for seq, want := range []int{early, 2} {
			header := wire.MediaHeader{Header: media.Header{Seq: media.Seq(seq), Last: seq == 1}, Trail: wire.Trail{ActiveSpeaker: true, Regions: uint32(regions)}}
			p.a.SendMedia(p.now, &header, make([]byte, 100))
			if p.run(2 * time.Millisecond); len(p.b.arrived) != want {
				t.Errorf("with tickets %b, %d packets had come after %d were sent", regions, len(p.b.arrived), seq+1)
			}
		}
	}
}
