package shaper

import (
	"math/rand/v2"
	"net"
	"net/netip"
	"testing"
	"time"

	"trunkline/internal/lab/hosts"
	"trunkline/internal/lab/linkaudit"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/mono"
)

// network is a shaper with a plain socket in the place of each relay: a-1, a-2, b-1, b-2 and c-1.
type network struct {
	*Shaper
	t       *testing.T
	sockets []*net.UDPConn
}

func startNetwork(t *testing.T, trunk string) *network {
	plan, err := scenario.Parse("test.yaml", []byte(`{regions: {a: 2, b: 2, c: 1}, meetings: [{name: m, senders: {a: 1}}], trunks: [{between: [a, b], `+trunk+`}]}`))
	if err != nil {
		t.Fatal(err)
	}
	n := &network{t: t}
	var addresses []netip.AddrPort
	for range plan.Relays() {
		socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = socket.Close() })
		n.sockets, addresses = append(n.sockets, socket), append(addresses, netip.MustParseAddrPort(socket.LocalAddr().String()))
	}
	if n.Shaper, err = Start(t.Context(), plan, addresses, nil, hosts.Placement{}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = n.Close() })
	return n
}

func (n *network) send(from, to int, text string) {
	if _, err := n.sockets[from].WriteToUDPAddrPort([]byte(text), n.Advertised(to)); err != nil {
		n.t.Fatal(err)
	}
}

func (n *network) expect(from, to int, text string) {
	n.t.Helper()
	buffer := make([]byte, 2000)
	_ = n.sockets[to].SetReadDeadline(time.Now().Add(10 * time.Second))
	size, source, err := n.sockets[to].ReadFromUDPAddrPort(buffer)
	if err != nil || string(buffer[:size]) != text || source.Port() != n.Advertised(from).Port() {
		n.t.Fatalf("got %q from %v (%v), want %q from %v", buffer[:size], source, err, text, n.Advertised(from))
	}
}

// crossings waits for so many, and counts them by outcome.
func (n *network) crossings(count int) map[linkaudit.Outcome]int {
	var seen []linkaudit.Crossing
	for deadline := time.Now().Add(10 * time.Second); len(seen) < count && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		seen = n.Collect(seen)
	}
	outcomes := map[linkaudit.Outcome]int{}
	for i := range seen {
		outcomes[seen[i].Outcome]++
	}
	return outcomes
}

func TestPacketsComeFromTheAdvertisedAddressAfterTheDelay(t *testing.T) {
	n := startNetwork(t, "delay: 40ms, duplicate: 100%")
	n.send(0, 1, "near")
	n.expect(0, 1, "near")
	sent := time.Now()
	n.send(0, 2, "far")
	n.expect(0, 2, "far")
	n.expect(0, 2, "far")
	if took := time.Since(sent); took < 39*time.Millisecond {
		t.Errorf("the trunk took only %v", took)
	}
	if n.TrunkBytes(0) != 3 || n.TrunkBytes(1) != 0 || n.TrunkBytes(2) != 3 {
		t.Error("trunk bytes count at both ends of trunks, and nowhere else")
	}
}

func TestAllPairsShareOneQueueEachWay(t *testing.T) {
	n := startNetwork(t, "capacity: 100bps, queue: 0ms")
	packet := string(make([]byte, 1000))
	n.send(0, 2, packet)
	n.send(1, 3, packet)
	n.send(2, 0, packet)
	if got := n.crossings(3); got[linkaudit.Delivered] != 2 || got[linkaudit.Overflowed] != 1 {
		t.Errorf("outcomes: %v", got)
	}
}

func TestCutsAreOneWayAndEnd(t *testing.T) {
	n := startNetwork(t, "delay: 0ms")
	cut := NormalConditions(n.scenario)
	cut.Cut[[2]int{0, 1}] = true
	cut.Trunks[0].Loss = 1
	n.Set(cut)
	n.send(0, 1, "cut")
	n.send(3, 1, "cut trunk")
	n.send(4, 1, "no trunk")
	n.send(1, 0, "back")
	n.expect(1, 0, "back")
	if got := n.crossings(2); got[linkaudit.Cut] != 2 {
		t.Errorf("outcomes: %v", got)
	}
	n.Set(NormalConditions(n.scenario))
	n.send(3, 1, "healed")
	n.expect(3, 1, "healed")
	if health := n.Health(); health.NoTrunk != 1 {
		t.Errorf("%d packets had no trunk", health.NoTrunk)
	}
}

func TestLagOrDropsVoidARun(t *testing.T) {
	for _, c := range []struct {
		late    float64
		count   int64
		dropped uint64
		void    bool
	}{{100, 10, 0, false}, {6, 11, 0, true}, {200, 1, 0, true}, {0, 0, 1, true}} {
		health := Health{Dropped: c.dropped}
		health.Lag.AddN(0.2, 1000)
		if health.Lag.AddN(c.late, c.count); (health.Void() != "") != c.void {
			t.Errorf("%+v: %q", c, health.Void())
		}
	}
}

func TestDelayLineKeepsOrderAmongEquals(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var line delayLine
	for i := range 1000 {
		line.add(mono.Time(random.IntN(50)), uint16(i), 0, []byte{byte(i)})
	}
	last := line.take()
	for range 999 {
		next := line.take()
		if next.due < last.due || next.due == last.due && next.from < last.from || next.packet()[0] != byte(next.from) {
			t.Fatalf("%+v came after %+v", next, last)
		}
		last = next
	}
}
