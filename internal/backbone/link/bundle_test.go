package link

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/wire"
	"trunkline/internal/lab/netem"
	"trunkline/internal/sys/mono"
)

// rush sends datagrams at one instant, and fails unless they all come soon and in order.
func rush(t *testing.T, trunk bool, datagrams []string, prepare func(*pair)) *end {
	t.Helper()
	p := newPair(t, netem.Shape{Delay: 20 * time.Millisecond}, 1, trunk)
	p.run(time.Second)
	for range 2 * loneDatagrams { // the first rush has the peer ask for bundles
		p.a.SendDatagram(p.now, nil)
	}
	p.run(time.Second)
	p.a.bytes = [8]int{}
	prepare(p)
	var came []string
	p.b.onDatagram = func(_ mono.Time, payload []byte) {
		came = append(came, string(payload))
		clear(payload)
	}
	for _, datagram := range datagrams {
		p.a.SendDatagram(p.now, []byte(datagram))
	}
	if p.run(21*time.Millisecond + bundleWait); !slices.Equal(came, datagrams) {
		t.Fatalf("%d of %d came, or others did", len(came), len(datagrams))
	}
	return p.a
}

func TestARushOfDatagramsSharesPackets(t *testing.T) {
	var toAll []string
	for relay := range 300 {
		toAll = append(toAll, fmt.Sprintf("from%04d%100s", relay*7919%10000, "a ruling"))
	}
	sent := func(e *end) int { return e.bytes[wire.Datagram] + e.bytes[wire.Bundle] }
	older := rush(t, true, toAll, func(p *pair) { p.a.bundler.invited = false })
	if a := rush(t, true, toAll, func(*pair) {}); 8*sent(a) > sent(older) || older.bytes[wire.Bundle] > 0 {
		t.Errorf("they took %d bytes, and %d to an older relay", sent(a), sent(older))
	}
	if rush(t, true, toAll[:loneDatagrams], func(*pair) {}).bytes[wire.Bundle]+rush(t, false, toAll, func(*pair) {}).bytes[wire.Bundle] > 0 {
		t.Error("a few datagrams, or those of a region, have waited")
	}
}

func TestAnyDatagramsComeOutOfBundlesAsTheyWentIn(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	datagrams := make([]string, 5000)
	for i := range datagrams {
		for range random.IntN([]int{4, 12, 12, maxBody}[random.IntN(4)]) {
			datagrams[i] += string(rune('a' + random.IntN(2)))
		}
	}
	if a := rush(t, true, datagrams, func(*pair) {}); a.largest > wire.MaxDatagram || a.bytes[wire.Bundle] == 0 {
		t.Errorf("%d bytes were bundled, and the largest packet had %d", a.bytes[wire.Bundle], a.largest)
	}
}

func TestADatagramThatIsSentTwiceTakesTwoPackets(t *testing.T) {
	var b bundler
	if !b.add([]byte("entry")) || b.add([]byte("entry")) {
		t.Error("one loss would take both")
	}
}
