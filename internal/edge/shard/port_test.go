package shard

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/pion/stun/v4"

	"trunkline/internal/sys/udp"
)

func TestInARushEveryHandshakeFindsItsClientBeforeItsCheckIsVerified(t *testing.T) {
	p := &port{byUfrag: map[string]*Client{}, unproven: map[udp.Path]*Client{}}
	from := func(number int, data []byte) udp.Packet {
		return udp.Packet{Path: udp.Path{Remote: netip.AddrPortFrom(netip.IPv6Loopback(), uint16(number))}, Data: data}
	}
	clients := make([]*Client, 1000)
	for i := range clients {
		clients[i] = &Client{ufrag: fmt.Sprint("relay", i)}
		p.add(clients[i])
		check := stun.MustBuild(stun.BindingRequest, stun.NewUsername(clients[i].ufrag+":client")).Raw
		p.clientOf(from(len(clients)+i, check))
		p.clientOf(from(i, check))
	}
	for i, c := range clients {
		if p.clientOf(from(i, []byte("\x16hello"))) != c {
			t.Fatalf("the hello of client %d was lost", i)
		}
		p.remove(c)
	}
	if len(p.unproven) > 0 {
		t.Errorf("%d paths outlast their clients", len(p.unproven))
	}
}
