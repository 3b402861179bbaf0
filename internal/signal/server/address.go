package server

import (
	"net/http"
	"net/netip"
	"strings"
)

// ClientAddress is where a request comes from. A peer on this host or a private network may be a proxy, so its word counts.
// A client can lie, so the address must grant nothing.
func ClientAddress(r *http.Request) netip.Addr {
	peer, _ := netip.ParseAddrPort(r.RemoteAddr)
	address, hops := peer.Addr().Unmap(), strings.Join(r.Header.Values("X-Forwarded-For"), ",")
	last := strings.TrimSpace(hops[strings.LastIndexByte(hops, ',')+1:])
	forwarded, _ := netip.ParseAddr(last)
	if withPort, err := netip.ParseAddrPort(last); err == nil {
		forwarded = withPort.Addr()
	}
	if forwarded.IsValid() && (address.IsLoopback() || address.IsPrivate()) {
		return forwarded.Unmap()
	}
	return address
}
