package crowd

import (
	"net/netip"
	"testing"

	"trunkline/internal/sys/udp"
)

func TestOnlyADatagramFromNoRelayIsIgnored(t *testing.T) {
	from := func(port uint16) netip.AddrPort { return netip.AddrPortFrom(netip.IPv6Loopback(), port) }
	c, known, unknown := &call{path: udp.Path{Remote: from(1)}}, venue{Config: Config{MediaPorts: []uint16{1, 3}}}, venue{}
	if known.foreign(c, from(1)) || known.foreign(c, from(3)) || unknown.foreign(c, from(5)) {
		t.Error("a datagram that may be a relay's is ignored")
	}
	if !known.foreign(c, from(5)) {
		t.Error("a datagram from another lab is held against this one's relays")
	}
}
