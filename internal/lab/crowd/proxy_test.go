package crowd

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"trunkline/internal/base/pack"
	"trunkline/internal/clientcore"
	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/hosts/hoststest"
	"trunkline/internal/lab/mediaproxy"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// These are of the packets that numberedPacket makes.
const (
	mediaSSRC, repairSSRC = 7, 8
	numberedAnswer        = "a=ssrc:7\na=ssrc-group:FID 7 8\na=extmap:1 " + protocol.OriginExtension + "\na=extmap:2 transport-wide-cc\n"
)

func numberedPacket(ssrc uint32, seq, number uint16) []byte {
	return pack.Writer{rtpVersion2 | rtpHasExtension | 1, 96}.Uint16(seq).Uint32(0).Uint32(ssrc).Uint32(1).Uint16(oneByteExtension).Uint16(2).
		Fixed([]byte{0x13}).Uint32(uint32(seq)).Fixed([]byte{0x21}).Uint16(number)
}

// throughProxy has a relay send some datagrams to a client on another host, and returns them as they leave its own.
func throughProxy(t *testing.T, sent [][]byte) (flow *mediaproxy.Flow, wrapped [][]byte) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	listen := func(address netip.AddrPort) *net.UDPConn {
		socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
		must(err)
		t.Cleanup(func() { _ = socket.Close() })
		must(socket.SetDeadline(time.Now().Add(time.Minute)))
		return socket
	}
	pass := func(from *net.UDPConn, datagram []byte, by netip.AddrPort, to *net.UDPConn) ([]byte, netip.AddrPort) {
		_, err := from.WriteToUDPAddrPort(datagram, by)
		must(err)
		buffer := make([]byte, 100)
		size, sender, err := to.ReadFromUDPAddrPort(buffer)
		must(err)
		return buffer[:size], sender
	}
	groups, addresses := hoststest.Join(t, 2), hoststest.Addresses(t, 2)
	relay, client := listen(addresses[0]), listen(addresses[1])
	var proxies [2]*mediaproxy.Proxy
	hoststest.Each(t, 2, func(host int) (err error) {
		proxies[host], err = mediaproxy.Start(t.Context(), groups[host], []uint16{addresses[0].Port()}, true)
		return err
	})
	flow = mediaproxy.NewFlow(1, addresses[0].Port())
	_, standIn := pass(client, flow.Wrap([]byte("hello")), groups[0].Addresses[0], relay)
	for _, datagram := range sent {
		packet, _ := pass(relay, datagram, standIn, client)
		wrapped = append(wrapped, packet)
	}
	hoststest.Each(t, 2, func(host int) error { return proxies[host].Close() })
	return flow, wrapped
}

func TestBetweenHostsARelayIsBlamedOnlyForWhatItDid(t *testing.T) {
	one, two, three := numberedPacket(mediaSSRC, 1, 501), numberedPacket(mediaSSRC, 2, 502), numberedPacket(mediaSSRC, 3, 503)
	repair := numberedPacket(repairSSRC, 2, 504)
	for name, c := range map[string]struct {
		sent       [][]byte
		arrivals   []int
		reported   bool // that the second is missing, after two arrivals
		violations int64
		drops      uint64
	}{
		"the network drops":                 {[][]byte{one, two, three, repair}, []int{0, 2, 3}, true, 0, 1},
		"the network reorders":              {[][]byte{one, two, three}, []int{0, 2, 1}, false, 0, 1},
		"it holds one up beyond its report": {[][]byte{one, two, three, repair}, []int{0, 2, 1, 3}, true, 0, 1},
		"the network repeats":               {[][]byte{one, two}, []int{0, 1, 1}, false, 0, 0},
		"the relay skips a number":          {[][]byte{one, three, repair}, []int{0, 1, 2}, true, 1, 0},
		"the relay reorders":                {[][]byte{one, three, two}, []int{0, 1, 2}, false, 1, 0},
		"the relay repeats":                 {[][]byte{one, two, two}, []int{0, 1, 2}, false, 1, 0},
		"the relay repairs a drop twice":    {[][]byte{one, two, three, repair, repair}, []int{0, 2, 3, 4}, true, 1, 1},
		"the relay repairs a drop unasked":  {[][]byte{one, two, three, repair}, []int{0, 2, 3}, false, 1, 1},
	} {
		t.Run(name, func(t *testing.T) {
			flow, wrapped := throughProxy(t, c.sent)
			l := NewVirtual(Config{Scenario: smallMeeting(1), URLs: []string{"ws://relay"}}, nil).loop
			m, call := l.members[len(l.members)-1], &call{flow: flow, layout: readLayout(numberedAnswer), connected: true}
			m.role.enter(new(clientcore.Config))
			m.role.joining(call)
			for i, which := range c.arrivals {
				if c.reported && i == 2 {
					call.witness.Missed(2, 502)
				}
				m.offer(call, mono.Time(1+i), wrapped[which], 0)
			}
			if got := l.collector.Close().Promises[audit.OrderedOnce]; got.Violations != c.violations || flow.Drops() != c.drops {
				t.Errorf("got %d violations and %d drops, want %d and %d: %v", got.Violations, flow.Drops(), c.violations, c.drops, got.Examples)
			}
		})
	}
}
