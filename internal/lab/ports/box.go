package ports

import "net/netip"

// Box is an office relay's addresses.
type Box struct {
	Media netip.AddrPort
	NAT   uint16 // the port at which its NAT stands in for each relay
}

// Towards is where the box sends what is for a relay.
func (b Box) Towards(relay int) netip.AddrPort {
	const perBlock = 250
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 255, byte(relay / perBlock), byte(1 + relay%perBlock)}), b.NAT)
}
