package cluster

import "net/netip"

// Office is a place that may run office relays. It is no part of the Layout.
type Office struct {
	Name, Region string
	// Digest is the SHA-256 of its credential's secret.
	Digest [32]byte
	// Networks are where its viewers' WebSockets come from, beside the address that its relays dial from.
	Networks []netip.Prefix
}
