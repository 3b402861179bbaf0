package cascade

import (
	"trunkline/internal/base/media"
	"trunkline/internal/base/tagged"
	"trunkline/internal/config/cluster"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

func (n *Node) neighbourOf(id cluster.RelayID) *neighbour {
	for _, to := range n.neighbours {
		if to.ID == id {
			return to
		}
	}
	return nil
}

// StaleDemand acts as if a neighbour with other routes had asked for the base layer of a source.
func (n *Node) StaleDemand(key media.SourceKey, from cluster.RelayID) {
	f, _ := tagged.Parse(writeKey(nil, key).Uint(demandLayers, uint64(media.Only(protocol.Low))))
	n.receiveDemand(n.neighbourOf(from), &f)
}

// ReplayNewest offers a neighbour the newest cached packet of a source's base layer.
func (n *Node) ReplayNewest(now mono.Time, key media.SourceKey, to cluster.RelayID) {
	st := &n.sources.Get(key).streams[protocol.Low]
	c := st.at(st.newest)
	n.send(now, n.neighbourOf(to), c, c.trail, n.Mesh.Issue())
}
