package sim

import (
	"time"

	"trunkline/internal/base/wire"
	"trunkline/internal/lab/netem"
)

// Traffic is the bytes between relays, with UDP and IP headers. All but Cold are of the scenario's duration.
type Traffic struct {
	Cold          int64 // of control, until all relays are ready
	Local, Trunks int64 // of control, without Sessions
	Sessions      int64
	// Activity is what package activity sends between regions: by the one, the other and the second.
	Activity map[[3]int]int
	// FanOut is the media that each relay sends within its region, by second and relay.
	FanOut [][]int64
}

func (n *network) count(from *host, packet []byte, onTrunk bool) {
	traffic, bytes := &n.result.Traffic, int64(len(packet)+netem.HeaderBytes)
	prefix, _ := wire.ParsePrefix(packet) // a relay wrote it
	control := prefix.Type == wire.Control || prefix.Type == wire.Hello
	elapsed := n.now.Sub(n.timeline.Start)
	switch {
	case n.timeline.Launch == 0 && control:
		traffic.Cold += bytes
	case n.timeline.Start == 0 || elapsed >= n.scenario.Duration:
	case control && onTrunk:
		traffic.Trunks += bytes
	case control:
		traffic.Local += bytes
	case prefix.Type == wire.Datagram, prefix.Type == wire.Bundle:
		traffic.Sessions += bytes
	case !onTrunk:
		second := int(elapsed / time.Second)
		for len(traffic.FanOut) <= second {
			traffic.FanOut = append(traffic.FanOut, make([]int64, len(n.hosts)))
		}
		traffic.FanOut[second][from.index] += bytes
	}
}
