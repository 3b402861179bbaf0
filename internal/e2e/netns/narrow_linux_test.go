package netns

import (
	"bytes"
	"net/netip"
	"testing"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/sys/udp"
	"trunkline/protocol"
)

// A sender, a trunk and a viewer each cross the narrow network, with handshakes, keyframes and probes.
func TestAMeetingFitsA1280BytePath(t *testing.T) {
	onNarrowNetworks(t, 0, func(t *testing.T, n *network) {
		const frames = 60
		cluster := relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1}, relaytest.Region{Name: "west", Relays: 1})
		hosts := []host{n.addHost(), n.addHost()}
		cluster.Amend(func(file *config.File) {
			for i, h := range hosts {
				relay := &file.Regions[i].Relays[0]
				for _, listen := range []*config.Address{&relay.Link.Listen, &relay.Media.Listen, &relay.HTTP.Listen} {
					listen.AddrPort = netip.AddrPortFrom(h.addr, listen.Port())
				}
			}
		})
		east, west := cluster.Spawn("east-1", hosts[0].enter()...), cluster.Spawn("west-1", hosts[1].enter()...)
		relaytest.Await(t, "the relays", func() bool { return east.Holdings().Ready && west.Holdings().Ready })

		speaker, err := relaytest.Speak(t.Context(), client.Config{Relays: []string{cluster.HTTP("east-1")}, Token: cluster.Token("speaker", token.Speaker)})
		n.must(err)
		defer speaker.Close()
		viewer, err := relaytest.Watch(t.Context(), client.Config{
			Relays: []string{cluster.HTTP("west-1")}, Token: cluster.Token("viewer", token.Audience),
			View: &protocol.View{Stage: &protocol.Tile{Source: speaker.ID, Layer: protocol.High}},
		})
		n.must(err)
		defer viewer.Close()
		for range frames {
			viewer.Sees(t, speaker, protocol.High)
		}
		n.must(viewer.Wrong())
		if from, to := speaker.Relay().Name, viewer.Relay().Name; from == to {
			t.Errorf("both clients are on %s, so nothing crossed the trunk", from)
		}
		if count := n.fragmented(); count > 0 {
			t.Errorf("%d datagrams did not fit", count)
		}
	})
}

// The kernel refuses to segment into packets that the path cannot carry whole.
func TestRunsThatAreTooWideForThePathStillArrive(t *testing.T) {
	onNarrowNetworks(t, 1, func(t *testing.T, n *network) {
		const packets, wide = 6, 1400
		n.ip(n.hosts[0], "link set lo mtu "+mtu)
		listen := func(options udp.Options) *udp.Socket {
			socket, err := udp.Listen(netip.AddrPortFrom(n.hosts[0].addr, 0), options)
			n.must(err)
			t.Cleanup(func() { _ = socket.Close() })
			return socket
		}
		from, to := listen(udp.Options{}), listen(udp.Options{GRO: true})
		// A Reader of one datagram returns several packets only if they were sent as one run.
		writer, reader := udp.NewWriter(), udp.NewReader(1)
		for _, size := range []int{wide, wide, 1000} {
			for i := range byte(packets) {
				writer.Send(from, udp.Path{Remote: to.Addr()}, bytes.Repeat([]byte{i}, size))
			}
			writer.Flush()
			var got, together int
			relaytest.Await(t, "every packet", func() bool {
				read := reader.Read(to)
				for _, packet := range read {
					if !bytes.Equal(packet.Data, bytes.Repeat([]byte{byte(got)}, size)) {
						t.Errorf("packet %d of %d bytes is damaged or out of order", got, size)
					}
					got++
				}
				together = max(together, len(read))
				return got == packets
			})
			if size < wide && together < packets {
				t.Error("runs that fit are no longer sent as one")
			}
		}
		if count := n.fragmented(); count != 2*packets {
			t.Errorf("%d datagrams were fragmented, and %d were too wide", count, 2*packets)
		}
	})
}
