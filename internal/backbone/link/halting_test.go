package link

import (
	"testing"
	"time"

	"trunkline/internal/backbone/wire"
	"trunkline/internal/lab/netem"
)

func TestALinkOutlastsTheStopsOfAQuota(t *testing.T) {
	for _, halts := range []bool{false, true} {
		p := newPair(t, netem.Shape{}, 1, false)
		p.run(time.Second)
		p.a.SetLease(p.now, HaltingLease)
		p.run(time.Second)
		if !halts {
			p.a.SetLease(p.now, Lease)
		}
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

func TestBothEndsTakeTheLongerLeaseAndAnIdleLinkBeatsByIt(t *testing.T) {
	for asked, want := range map[time.Duration]time.Duration{Lease + 1: HaltingLease, 5*Lease - 1: 5 * Lease, time.Hour: LongestLease} {
		for _, trunk := range []bool{false, true} {
			p := newPair(t, netem.Shape{}, 1, trunk)
			p.run(time.Second)
			p.a.SetLease(p.now, asked)
			p.a.retired, p.b.retired = true, true // they send no probe
			p.run(2 * idleAfter)
			a, b := p.a.sealer.next, p.b.sealer.next
			for range 4 * want / (10 * time.Millisecond) {
				p.run(10 * time.Millisecond)
				if p.a.Quiet(p.now) || p.b.Quiet(p.now) {
					t.Fatalf("with a lease of %v, a healthy link is quiet", want)
				}
			}
			if a, b = p.a.sealer.next-a, p.b.sealer.next-b; a != 16 || b != 16 || p.a.lease() != want || p.b.lease() != want {
				t.Errorf("asked for %v, the leases are %v and %v, and four of them hold %d and %d heartbeats", asked, p.a.lease(), p.b.lease(), a, b)
			}
		}
	}
}

func TestATrunkWithALongLeaseGivesFeedbackAsSoonAsMediaComes(t *testing.T) {
	p := newPair(t, netem.Shape{}, 1, true)
	p.a.SetLease(p.now, LongestLease)
	p.a.retired, p.b.retired = true, true
	p.run(LongestLease + time.Millisecond)
	before := p.b.sealer.next
	p.a.transmit(p.now, p.a.begin(wire.Probe), nil)
	p.run(10 * trunkHeartbeat)
	if sent := p.b.sealer.next - before; sent < 9 {
		t.Errorf("%d reports left in %v", sent, 10*trunkHeartbeat)
	}
}
