package crowd

import "trunkline/internal/sys/polledws"

// A client has a WebSocket and a UDP socket, and more of both while it looks for a relay.
const clientDescriptors, spareDescriptors = 8, 256

func reserveDescriptors(clients int) error {
	return polledws.ReserveDescriptors(clients*clientDescriptors + spareDescriptors)
}
