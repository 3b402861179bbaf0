package consensus

import (
	"maps"
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/pack"
	"trunkline/internal/sys/mono"
)

const (
	// tellAgain is how often a neighbour is told this relay's version, until it is known to have the same.
	tellAgain = time.Second
	// gatherFor lets a burst of commits spread as one.
	gatherFor = 50 * time.Millisecond
)

type gossip struct {
	neighbours []cluster.RelayID
	versions   map[cluster.RelayID]Version // as each of them last said
	told       Version
	toldAt     mono.Time
	due        mono.Time
	pulling    bool
}

// SetNeighbours names the relays that this one keeps up to date.
func (n *Node) SetNeighbours(neighbours []cluster.RelayID) {
	if g := &n.gossip; !slices.Equal(g.neighbours, neighbours) {
		g.neighbours, g.due = neighbours, 0
		maps.DeleteFunc(g.versions, func(id cluster.RelayID, _ Version) bool { return !slices.Contains(neighbours, id) })
	}
}

// Agrees reports whether a neighbour has said that it has this relay's version.
func (n *Node) Agrees(neighbour cluster.RelayID) bool {
	version, heard := n.gossip.versions[neighbour]
	return heard && version == n.agreed.Version
}

func (n *Node) spread(now mono.Time) mono.Time {
	g := &n.gossip
	if g.told != n.agreed.Version {
		g.due = min(g.due, g.toldAt.Add(gatherFor))
	}
	if now < g.due {
		return g.due
	}
	g.told, g.toldAt, g.due = n.agreed.Version, now, mono.Never
	for _, id := range g.neighbours {
		if !n.Agrees(id) {
			n.tellVersion(id, true)
			g.due = now.Add(tellAgain)
		}
	}
	return g.due
}

func (n *Node) tellVersion(to cluster.RelayID, asks bool) {
	n.config.Send(to, n.agreed.Version.append(pack.Writer{kindVersion}).Bool(asks))
}

func (n *Node) receiveVersion(now mono.Time, from cluster.RelayID, r *pack.Reader) {
	version, asks, g := readVersion(r), r.Bool(), &n.gossip
	if !r.OK() {
		return
	}
	if slices.Contains(g.neighbours, from) {
		g.versions[from], g.due = version, min(g.due, now.Add(tellAgain))
	}
	if asks {
		n.tellVersion(from, false)
	}
	if version.After(n.log.snapshot.Version) {
		n.pull(now, from)
	}
}

// pull fetches from one relay at a time.
func (n *Node) pull(now mono.Time, from cluster.RelayID) {
	g := &n.gossip
	if g.pulling {
		return
	}
	g.pulling = true
	claimed := g.versions[from]
	n.ask(now, from, 0, func(now mono.Time, _ *testimony) {
		g.pulling = false
		if claimed == g.versions[from] && claimed.After(n.log.snapshot.Version) { // it has died, or lost its disk
			delete(g.versions, from)
		}
		for _, id := range g.neighbours {
			if g.versions[id].After(n.log.snapshot.Version) {
				n.pull(now, id)
			}
		}
	})
}
