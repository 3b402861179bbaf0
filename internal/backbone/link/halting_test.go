package link

import (
	"testing"
	"time"

	"trunkline/internal/lab/netem"
)

func TestALinkOutlastsTheStopsOfAQuota(t *testing.T) {
	for _, halts := range []bool{false, true} {
		p := newPair(t, netem.Shape{}, 1, false)
		p.run(time.Second)
		p.a.SetHalting(p.now, true)
		p.run(time.Second)
		p.a.SetHalting(p.now, halts)
		p.run(time.Second)
		p.b.SendDatagram(p.now, []byte("last"))
		p.run(time.Millisecond)
		for _, e := range []*end{p.a, p.b} {
			if e.Alive(p.now.Add(2*Lease)) != halts || e.Alive(p.now.Add(HaltingLease)) {
				t.Errorf("with a quota %t, it ends %v after the last packet", halts, e.expires.Sub(e.heard))
			}
		}
	}
}
