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

func TestALargeMeetingsSpeakerPassesThoseOfSmallOnes(t *testing.T) {
	const delay, ahead = 20 * time.Millisecond, 100
	took := func(express bool) time.Duration {
		p := newPair(t, netem.Shape{Delay: delay}, 1, true)
		p.a.SetCap(4 * units.Mbps)
		p.run(time.Second)
		began := p.now
		for seq := range media.Seq(ahead + 1) {
			trail := wire.Trail{ActiveSpeaker: true, Express: express && seq == ahead}
			p.a.SendMedia(p.now, &wire.MediaHeader{Header: media.Header{Seq: seq, Layer: protocol.High}, Trail: trail}, make([]byte, 1000))
		}
		if p.run(time.Second); len(p.b.arrived) != ahead+1 {
			t.Fatalf("%d packets came", len(p.b.arrived))
		}
		return p.b.arrived[ahead][0].Sub(began) - delay
	}
	if express, plain := took(true), took(false); express > 5*time.Millisecond || plain < 100*time.Millisecond {
		t.Errorf("it waited %v, and that of another small meeting %v", express, plain)
	}
}
