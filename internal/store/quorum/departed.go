package quorum

import (
	"maps"
	"slices"

	"trunkline/internal/base/cluster"
	"trunkline/internal/sys/mono"
)

// forgetPeers drops the relays that have long left the cluster, and that no cell here names. Each costs a little at every Poll.
func (n *Node) forgetPeers(now mono.Time) {
	unused := map[cluster.RelayID]bool{}
	for _, p := range n.peers.all {
		if now.Sub(max(p.heardAt, n.started)) > Retention && !n.roster.stays(p.id) {
			unused[p.id] = true
		}
	}
	if len(unused) == 0 {
		return
	}
	use := func(cells ...Cell) {
		for _, cell := range cells {
			for _, member := range cell.Members() {
				delete(unused, member)
			}
		}
	}
	use(n.cell, n.standIn)
	use(slices.Collect(maps.Keys(n.loaded))...)
	for rep := range n.replica.all() {
		use(rep.cell)
	}
	for _, h := range slices.AppendSeq(slices.Clone(n.active), n.holders.all()) {
		use(h.cell)
	}
	n.peers.all = slices.DeleteFunc(n.peers.all, func(p *peer) bool { return unused[p.id] })
	maps.DeleteFunc(n.peers.byID, func(id cluster.RelayID, _ *peer) bool { return unused[id] })
}
