package netns

import (
	"net/netip"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"trunkline/internal/relay/relaytest"
	"trunkline/internal/sys/udp"
)

// stockBuffer is all that Linux has long allowed a socket by default.
const stockBuffer = 212992

func (n *network) listen(addr netip.Addr, options udp.Options) *udp.Socket {
	socket, err := udp.Listen(netip.AddrPortFrom(addr, 0), options)
	n.must(err)
	n.t.Cleanup(func() { _ = socket.Close() })
	return socket
}

// What waits for a neighbour's hardware address is charged to the socket that sent it.
func TestDeadPeersOnTheSameSubnetCostOthersNothing(t *testing.T) {
	onNarrowNetworks(t, 0, func(t *testing.T, n *network) {
		const rounds, loops, deadPeers = 300, 4, 12
		here := n.hosts[0].addr
		n.addHost() // which gives the bridge a carrier
		for _, bound := range []netip.Addr{here, netip.IPv6Unspecified()} {
			relay, living := n.listen(bound, udp.Options{Buffer: stockBuffer}), n.listen(here, udp.Options{})
			address := netip.AddrPortFrom(here, relay.Addr().Port())
			var sending sync.WaitGroup
			for range loops {
				sending.Go(func() {
					writer := udp.NewWriter()
					for range rounds / loops {
						for dead, i := n.hosts[1].addr.Next(), 0; i < deadPeers; dead, i = dead.Next(), i+1 {
							writer.Send(relay, udp.Path{Remote: netip.AddrPortFrom(dead, 9)}, make([]byte, 1000))
						}
						writer.Send(relay, udp.Path{Remote: living.Addr()}, make([]byte, 1000))
						writer.Flush()
					}
				})
			}
			sending.Wait()
			writer, reader, arrived := udp.NewWriter(), udp.NewReader(64), 0
			if unsent := relay.Unsent(); unsent > 0 {
				t.Fatalf("on %v: %d packets of %d were not sent", bound, unsent, rounds*(deadPeers+1))
			}
			relaytest.Await(t, "the living peer's packets", func() bool {
				for packets := reader.Read(living); len(packets) > 0; packets = reader.Read(living) {
					for _, packet := range packets {
						if arrived++; packet.Remote != address {
							t.Fatalf("a packet came from %v, not %v", packet.Remote, address)
						}
					}
				}
				return arrived == rounds
			})

			const callers = 32
			for range callers {
				writer.Send(n.listen(here, udp.Options{}), udp.Path{Remote: address}, []byte("hello"))
			}
			writer.Flush()
			arrived = 0
			relaytest.Await(t, "the socket to hear every caller", func() bool { arrived += len(reader.Read(relay)); return arrived == callers })
			if second, err := udp.Listen(relay.Addr(), udp.Options{}); err == nil {
				t.Error("another socket could take its address:", second.Close())
			}
		}
	})
}

func TestAQueueDisciplinesDropsAreCounted(t *testing.T) {
	onNarrowNetworks(t, 0, func(t *testing.T, n *network) {
		const packets, room = 100, 10
		here := n.hosts[0].addr
		from, to := n.listen(here, udp.Options{NoOffload: true}), n.listen(here, udp.Options{})
		if output, err := exec.Command("tc", strings.Fields("qdisc add dev lo root tbf rate 8bit burst 5000 limit 5000")...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		writer := udp.NewWriter()
		for range packets {
			writer.Send(from, udp.Path{Remote: to.Addr()}, make([]byte, 1000))
		}
		writer.Flush()
		drops, err := udp.QueueDrops()
		n.must(err)
		if drops < packets-room || drops >= packets {
			t.Errorf("%d drops of %d packets, with room for under %d", drops, packets, room)
		}
	})
}
