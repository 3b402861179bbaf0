package shaper

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/linkaudit"
)

func TestAPacketThatReachesItsKeeperLateIsLagAndNoOverflow(t *testing.T) {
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

func FuzzParcel(f *testing.F) {
	f.Add(parcel{at: 7, late: 1, from: 1, to: 4, shaped: true, packet: []byte("packet")}.append(nil))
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
