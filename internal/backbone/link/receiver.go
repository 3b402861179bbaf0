package link

import (
	"encoding/binary"

	"trunkline/internal/base/cluster"
)

// ClaimedReceiver is who a hello says that it is for, or zero.
func ClaimedReceiver(packet []byte) cluster.RelayID {
	if len(packet) < 10 || ClaimedSender(packet) == 0 {
		return 0
	}
	return cluster.RelayID(binary.BigEndian.Uint32(packet[6:]))
}
