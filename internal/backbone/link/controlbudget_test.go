package link

import (
	"math/rand/v2"
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/base/wire"
	"trunkline/internal/lab/netem"
)

// A row is as long as its longest packet, so one large packet among many small ones makes repair dear.
func TestParityIsWithinItsRationOverEverySpan(t *testing.T) {
	for _, loss := range []float64{0.01, 0.1, 0.4} {
		p := newPair(t, netem.Shape{Delay: 30 * time.Millisecond, Loss: loss, Burst: 6}, 1, true)
		random := rand.New(rand.NewPCG(1, 2))
		least := 0 // of the excess so far
		for seq := range media.Seq(6000) {
			size := 60
			if random.IntN(8) == 0 || seq < 2000 {
				size = 1188
			}
			p.a.SendMedia(p.now, &wire.MediaHeader{Header: media.Header{Seq: seq}}, make([]byte, size))
			p.run(2 * time.Millisecond)
			excess := p.a.bytes[wire.FEC] - p.a.bytes[wire.Media]/2 - 2*p.a.dropped
			if least = min(least, excess); excess-least > mostDebt {
				t.Fatalf("at a loss of %v, a span up to packet %d has %d bytes of parity beyond its ration", loss, seq, excess-least)
			}
		}
		if p.a.bytes[wire.FEC] == 0 {
			t.Errorf("at a loss of %v there is no parity", loss)
		}
	}
}
