package shaper

import (
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"trunkline/internal/lab/hosts"
	"trunkline/internal/lab/hosts/hoststest"
	"trunkline/internal/lab/linkaudit"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/sys/mono"
)

// network is shapers with a plain socket in the place of each relay: a-1, a-2, b-1, b-2 and c-1.
type network struct {
	t       *testing.T
	homes   []int
	shapers []*Shaper // by host
	sockets []*net.UDPConn
}

// The relays' hosts.
var together, apart = []int{0, 0, 0, 0, 0}, []int{0, 1, 2, 3, 3}

// eitherWay runs a test on one host, on four, and beside a crowd for which a large host's shaper rests.
func eitherWay(t *testing.T, trunk string, test func(*testing.T, *network)) {
	t.Run("together", func(t *testing.T) { test(t, startNetwork(t, together, trunk)) })
	t.Run("apart", func(t *testing.T) { test(t, startNetwork(t, apart, trunk)) })
	t.Run("resting", func(t *testing.T) {
		test(t, startMeeting(t, together, "senders: {a: 1}, attendees: {a: 5000}", trunk))
	})
}

func startNetwork(t *testing.T, homes []int, trunk string, keys ...string) *network {
	return startMeeting(t, homes, "senders: {a: 1}", trunk, keys...)
}

func startMeeting(t *testing.T, homes []int, people, trunk string, keys ...string) *network {
	plan, err := scenario.Parse("test.yaml", []byte(`{`+strings.Join(append(keys, ""), ", ")+`regions: {a: 2, b: 2, c: 1}, meetings: [{name: m, `+people+`}], trunks: [{between: [a, b], `+trunk+`}]}`))
	if err != nil {
		t.Fatal(err)
	}
	groups := hoststest.Join(t, slices.Max(homes)+1)
	n := &network{t: t, homes: homes, shapers: make([]*Shaper, len(groups))}
	var addresses []netip.AddrPort
	for range plan.Relays() {
		socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = socket.Close() })
		n.sockets, addresses = append(n.sockets, socket), append(addresses, netip.MustParseAddrPort(socket.LocalAddr().String()))
	}
	hoststest.Each(t, len(groups), func(host int) (err error) {
		if n.shapers[host], err = Start(t.Context(), plan, addresses, groups[host], hosts.Placement{Self: host, Homes: homes}); err == nil {
			t.Cleanup(func() { _ = n.shapers[host].Close() })
		}
		return err
	})
	return n
}

func (n *network) set(conditions *Conditions) {
	for _, shaper := range n.shapers {
		shaper.Set(conditions)
	}
}

func (n *network) trunkBytes(relay int) (bytes int64) {
	for _, shaper := range n.shapers {
		bytes += shaper.TrunkBytes(relay)
	}
	return bytes
}

func (n *network) health() *Health {
	var health Health
	for _, shaper := range n.shapers {
		health.Merge(shaper.Health())
	}
	return &health
}

func (n *network) send(from, to int, text string) {
	if _, err := n.sockets[from].WriteToUDPAddrPort([]byte(text), n.shapers[n.homes[from]].Advertised(to)); err != nil {
		n.t.Fatal(err)
	}
}

func (n *network) expect(from, to int, text string) {
	n.t.Helper()
	buffer, advertised := make([]byte, 2000), n.shapers[n.homes[to]].Advertised(from)
	_ = n.sockets[to].SetReadDeadline(time.Now().Add(10 * time.Second))
	size, source, err := n.sockets[to].ReadFromUDPAddrPort(buffer)
	if err != nil || string(buffer[:size]) != text || source.Port() != advertised.Port() {
		n.t.Fatalf("got %q from %v (%v), want %q from %v", buffer[:size], source, err, text, advertised)
	}
}

// crossings waits for so many, and counts them by outcome.
func (n *network) crossings(count int) map[linkaudit.Outcome]int {
	var seen []linkaudit.Crossing
	for deadline := time.Now().Add(10 * time.Second); len(seen) < count && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		for _, shaper := range n.shapers {
			seen = shaper.Collect(seen)
		}
	}
	outcomes := map[linkaudit.Outcome]int{}
	for i := range seen {
		outcomes[seen[i].Outcome]++
	}
	return outcomes
}

func TestPacketsComeFromTheAdvertisedAddressAfterTheDelay(t *testing.T) {
	eitherWay(t, "delay: 40ms, duplicate: 100%", func(t *testing.T, n *network) {
		n.send(0, 1, "near")
		n.expect(0, 1, "near")
		sent := time.Now()
		n.send(0, 2, "far")
		n.expect(0, 2, "far")
		n.expect(0, 2, "far")
		if took := time.Since(sent); took < 39*time.Millisecond {
			t.Errorf("the trunk took only %v", took)
		}
		if n.trunkBytes(0) != 3 || n.trunkBytes(1) != 0 || n.trunkBytes(2) != 3 {
			t.Error("trunk bytes count at both ends of trunks, and nowhere else")
		}
	})
}

func TestAllPairsShareOneQueueEachWay(t *testing.T) {
	eitherWay(t, "capacity: 100bps, queue: 0ms", func(t *testing.T, n *network) {
		packet := string(make([]byte, 1000))
		n.send(0, 2, packet)
		n.send(1, 3, packet)
		n.send(2, 0, packet)
		if got := n.crossings(3); got[linkaudit.Delivered] != 2 || got[linkaudit.Overflowed] != 1 {
			t.Errorf("outcomes: %v", got)
		}
	})
}

func TestCutsAreOneWayAndEnd(t *testing.T) {
	eitherWay(t, "delay: 0ms", func(t *testing.T, n *network) {
		cut := NormalConditions(n.shapers[0].scenario)
		cut.Cut[[2]int{0, 1}] = true
		cut.Trunks[0].Loss = 1
		n.set(cut)
		n.send(0, 1, "cut")
		n.send(3, 1, "cut trunk")
		n.send(4, 1, "no trunk")
		n.send(1, 0, "back")
		n.expect(1, 0, "back")
		if got := n.crossings(2); got[linkaudit.Cut] != 2 {
			t.Errorf("outcomes: %v", got)
		}
		n.set(NormalConditions(n.shapers[0].scenario))
		n.send(3, 1, "healed")
		n.expect(3, 1, "healed")
		if health := n.health(); health.NoTrunk != 1 {
			t.Errorf("%d packets had no trunk", health.NoTrunk)
		}
	})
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
		line.add(parcel{at: mono.Time(random.IntN(50)), from: uint16(i), packet: []byte{byte(i)}})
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
