package shaper

import (
	"bytes"
	"fmt"
	"math"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/linkaudit"
)

func TestAPacketThatReachesItsOwnerLateIsLagAndNoOverflow(t *testing.T) {
	n := startNetwork(t, together, "capacity: 400Mbps, queue: 50ms")
	n.send(0, 2, "prompt")
	n.expect(0, 2, "prompt")
	n.shapers[0].loopInto(3).post(parcel{at: audit.Now().Add(-2 * time.Minute), from: 1, to: 3, packet: []byte("late")})
	n.expect(1, 3, "late")
	if got := n.crossings(2); got[linkaudit.Delivered] != 2 {
		t.Errorf("outcomes: %v", got)
	}
	if lag := n.health().Lag.Max; lag < audit.Millis(time.Minute) {
		t.Errorf("the lag was %v ms", lag)
	}
}

func TestABurstBetweenHostsArrivesWholeAndInOrder(t *testing.T) {
	n := startNetwork(t, apart, "delay: 0ms")
	p := n.shapers[0].peers[1]
	if err := unix.SetsockoptInt(p.socket, unix.SOL_SOCKET, unix.SO_SNDBUF, 1); err != nil { // so that writes are partial
		t.Fatal(err)
	}
	text := func(i int) string { return fmt.Sprintf("%1200d", i) }
	for i := range 40 {
		n.send(0, 1, text(i))
	}
	for i := range 40 {
		n.expect(0, 1, text(i))
	}
}

// crossSlowly has a packet reach its host two minutes after another wrote it, which that one did a minute late.
func crossSlowly(t *testing.T, lan string, from, to int) *Health {
	t.Helper()
	n := startNetwork(t, apart, "delay: 0ms", "lan: "+lan)
	n.send(from, to, "prompt")
	n.expect(from, to, "prompt")
	written := audit.Now().Add(-2 * time.Minute)
	slow := parcel{written: written, at: written.Add(-time.Minute), from: uint16(from), to: uint16(to), shaped: true, packet: []byte("slow")}
	if _, err := unix.Write(n.shapers[apart[from]].peers[apart[to]].socket, slow.append(nil)); err != nil {
		t.Fatal(err)
	}
	n.expect(from, to, "slow")
	return n.settledHealth(2)
}

// settledHealth waits until so many packets are counted, which is just after they are sent.
func (n *network) settledHealth(packets int64) *Health {
	for n.health().Lag.Summary().Count < packets {
		time.Sleep(time.Millisecond)
	}
	return n.health()
}

func TestOnlyWhatARealLANAddsInsideARegionIsNoLag(t *testing.T) {
	for _, c := range []struct {
		lan           string
		from, to      int
		lag, lanDelay float64 // in minutes
	}{{"{real: true}", 0, 1, 1, 2}, {"{}", 0, 1, 3, 0}, {"{real: true}", 0, 2, 3, 0}} {
		health, minute := crossSlowly(t, c.lan, c.from, c.to), audit.Millis(time.Minute)
		if math.Round(health.Lag.Max/minute) != c.lag || math.Round(health.LANDelay.Max/minute) != c.lanDelay {
			t.Errorf("%+v: the lag was %v ms, and the LAN's delay %v ms", c, health.Lag.Max, health.LANDelay.Max)
		}
	}
}

func TestTheWayToATrunksOwnerIsPartOfARealLAN(t *testing.T) {
	n := startNetwork(t, apart, "delay: 0ms", "lan: {real: true}")
	n.send(1, 2, "prompt")
	n.expect(1, 2, "prompt")
	written := audit.Now().Add(-2 * time.Minute)
	slow := parcel{written: written, at: written, from: 1, to: 2, packet: []byte("slow")}
	if _, err := unix.Write(n.shapers[1].peers[0].socket, slow.append(nil)); err != nil {
		t.Fatal(err)
	}
	n.expect(1, 2, "slow")
	if health := n.settledHealth(2); health.Lag.Max > audit.Millis(time.Minute) || health.LANDelay.Max < audit.Millis(time.Minute) {
		t.Errorf("the lag was %v ms, and the LAN's delay %v ms", health.Lag.Max, health.LANDelay.Max)
	}
}

func FuzzParcel(f *testing.F) {
	f.Add(parcel{written: 8, at: 7, late: 1, from: 1, to: 4, shaped: true, packet: []byte("packet")}.append(nil))
	f.Fuzz(func(t *testing.T, stream []byte) {
		p, size, err := parseParcel(stream, 5)
		if size > 0 && (err != nil || max(p.from, p.to) >= 5 || !bytes.Equal(p.append(nil), stream[:size])) {
			t.Errorf("read %+v of %d bytes: %v", p, size, err)
		}
		if _, partial, _ := parseParcel(stream[:max(0, size-1)], 5); partial != 0 {
			t.Error("read a parcel that is not whole")
		}
	})
}
