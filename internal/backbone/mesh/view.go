package mesh

import (
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/ordered"
	"trunkline/internal/sys/mono"
)

// view is what a relay knows of the cluster. Every part of its Mesh reads it.
type view struct {
	config  Config
	upper   Upper
	roster  roster
	digest  uint32 // of the layout
	self    *Relay
	peers   []*Peer
	trunks  []*trunk
	records ordered.Map[recordKey, *record]
	changed bool // links or records, since the last Settle

	part           places // the relays of this region that can be reached inside it, this one included
	partSince      mono.Time
	outrankedUntil mono.Time // it lapses when the part changes

	awake      mono.Time // since when this relay has been running without a pause
	lastSettle mono.Time
}

// Self is this relay.
func (v *view) Self() *Relay { return v.self }

// Relay returns a relay of the cluster, or nil.
func (v *view) Relay(id cluster.RelayID) *Relay { return v.roster.byID[id] }

// RegionName names the region with this number.
func (v *view) RegionName(region int) string { return v.roster.names[region] }

// Version returns a version above last. One from after a restart is above those from before, if the clock is right.
func (v *view) Version(now mono.Time, last uint64) uint64 {
	return max(last+1, uint64(max(0, now.Add(v.config.WallOffset)))/uint64(time.Millisecond))
}

func (v *view) peerOf(relay *Relay) *Peer {
	for _, peer := range v.peers {
		if peer.Relay == relay {
			return peer
		}
	}
	return nil
}

func (v *view) trunkTo(region int) *trunk {
	for _, t := range v.trunks {
		if t.far == region {
			return t
		}
	}
	return nil
}

// links returns the relays of a region that this one has links with: those that it hears, and those whose link may be about to end.
func (v *view) links(now mono.Time, region int) (heard, quiet places) {
	for _, peer := range v.peers {
		switch {
		case peer.Region != region:
		case peer.Link.Quiet(now): // so others are dialled already
			quiet |= peer.only()
		default:
			heard |= peer.only()
		}
	}
	return heard, quiet
}
