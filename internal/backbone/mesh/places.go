package mesh

import (
	"math"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/wire"
	"trunkline/internal/sys/mono"
)

// A place that has lost its owner is given out again in three steps, restFor apart. It is noted. Then it rests: it
// stands for nobody, neighbours are told so, and cached packets lose that ticket. Then it is free, since no packet
// that was sent under its old meaning can still come.
const (
	restFor = 10 * time.Second
	// resting takes the place of the former owner.
	resting cluster.RelayID = math.MaxUint32
)

type reclaiming struct {
	due   mono.Time
	noted map[cluster.RelayID]bool
}

// reclaimPlaces does nothing until half of them have been given out.
func (m *Mesh) reclaimPlaces(now mono.Time) {
	owners := m.roster.placeOwners[m.self.Region]
	if now < m.reclaiming.due || len(owners) <= wire.MaxRelaysPerRegion/2 {
		return
	}
	noted, withdrawn := map[cluster.RelayID]bool{}, Tickets{}
	for place, id := range owners {
		switch relay := m.Relay(id); {
		case id == resting:
			owners[place] = 0
		case id == 0 || relay != nil && relay.Region == m.self.Region:
		case m.reclaiming.noted[id]:
			owners[place], withdrawn.Relays = resting, withdrawn.Relays|1<<place
		default:
			noted[id] = true
		}
	}
	m.reclaiming = reclaiming{now.Add(restFor), noted}
	if withdrawn.Relays == 0 {
		return
	}
	m.upper.Withdrawn(withdrawn)
	for _, peer := range m.peers {
		m.translate(peer)
		m.sendIDTable(peer)
	}
}
