package link

import (
	"testing"
	"time"

	"trunkline/internal/base/wire"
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

func TestAnIdleLinkBeatsFourTimesInALongLease(t *testing.T) {
	for _, trunk := range []bool{false, true} {
		p := newPair(t, netem.Shape{}, 1, trunk)
		p.run(time.Second)
		p.a.SetHalting(p.now, true)
		p.a.retired, p.b.retired = true, true // they send no probe
		p.run(2 * idleAfter)
		a, b := p.a.sealer.next, p.b.sealer.next
		for range 4 * HaltingLease / (10 * time.Millisecond) {
			p.run(10 * time.Millisecond)
			if p.a.Quiet(p.now) || p.b.Quiet(p.now) {
				t.Fatal("a healthy link is quiet")
			}
		}
		if a, b := p.a.sealer.next-a, p.b.sealer.next-b; a != 16 || b != 16 {
			t.Errorf("four leases hold %d and %d heartbeats", a, b)
		}
	}
}

func TestATrunkWithALongLeaseGivesFeedbackAsSoonAsMediaComes(t *testing.T) {
	p := newPair(t, netem.Shape{}, 1, true)
	p.a.SetHalting(p.now, true)
	p.a.retired, p.b.retired = true, true
	p.run(2*HaltingLease + time.Millisecond)
	before := p.b.sealer.next
	p.a.transmit(p.now, p.a.begin(wire.Probe), nil)
	p.run(10 * trunkHeartbeat)
	if sent := p.b.sealer.next - before; sent < 9 {
		t.Errorf("%d reports left in %v", sent, 10*trunkHeartbeat)
	}
}
