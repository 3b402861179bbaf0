package link

import (
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/base/wire"
)

func TestRepairGoesOnAcrossBothWraps(t *testing.T) {
	const count, nearWrap = 70000, 1<<24 - 1000
	p := newPair(t, rough, 1, false)
	p.a.sealer.next, p.b.sealer.newest = nearWrap, nearWrap-1
	for seq := media.Seq(1); seq <= count; seq++ {
		if p.a.SendMedia(p.now, &wire.MediaHeader{Header: media.Header{Seq: seq}}, []byte{1}); seq%5 == 0 {
			p.run(5 * time.Millisecond)
		}
	}
	p.run(time.Second)
	for _, seq := range []media.Seq{1, 1<<16 - 1000} {
		for end := seq + 2000; seq < end; seq++ {
			if got := len(p.b.arrived[seq]); got != 1 {
				t.Fatalf("packet %d arrived %d times", seq, got)
			}
		}
	}
}
