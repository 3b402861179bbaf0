package stream

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/sys/mono"
)

const (
	replicas = 3
	// A relay that has answered no poll for silentAfter is passed over as a replica. It may hang, or have no streams.
	silentAfter = 3 * pollEvery
	// pollEvery is how often a node renews each subscription, which also makes up for lost heads.
	pollEvery = time.Second
	// pollAgain is the least time between two polls, when one is needed sooner.
	pollAgain = 300 * time.Millisecond
)

// place is where a node stands in the cluster.
type place struct {
	layout    *cluster.Layout
	region    int
	regions   [][]cluster.RelayID // the neighbours in each, and this relay, in order
	keeps     bool
	first     cluster.RelayID   // replica of the region
	savers    []cluster.RelayID // the others to which it commits
	quorum    int
	unreached int               // members
	away      []cluster.RelayID // kept only in a terminal region
	// failing has the relays whose disks fail or hang, each until it has not said so for silentAfter.
	failing map[cluster.RelayID]mono.Time
}

// peer is a relay whose heads this node subscribes to, and from which it may fetch.
type peer struct {
	id      cluster.RelayID
	local   bool
	boot    uint64
	version uint64 // it has told of all its changes up to this one
	// told says that it has listed all its streams once, and whole that it has caught up as a replica.
	told, whole, partial, silent bool
	heardAt                      mono.Time
	polledAt, pollAt, trickleAt  mono.Time
	window                       window
	// listed is how far this replica must sync each stream to have caught up with the peer.
	listed map[*localCopy]Cursor
}

// SetNeighbours gives the relays in reach that are in this region, or one trunk away on their route.
func (n *Node) SetNeighbours(now mono.Time, layout *cluster.Layout, neighbours []cluster.Relay) {
	self, listed := layout.Find(n.config.Self)
	if !listed {
		return
	}
	members := make([][]cluster.Relay, len(layout.Regions))
	members[self.Region] = []cluster.Relay{self}
	for _, relay := range neighbours {
		if relay.ID != self.ID && relay.Region < len(members) {
			members[relay.Region] = append(members[relay.Region], relay)
		}
	}
	regions := make([][]cluster.RelayID, len(members))
	for region, relays := range members {
		others := slices.DeleteFunc(slices.Clone(relays), func(relay cluster.Relay) bool { return relay.Stage == cluster.Active })
		for _, relay := range slices.Concat(cluster.Spread(cluster.ActiveOf(relays), 0), cluster.Spread(others, 0)) { // files may differ in their order
			regions[region] = append(regions[region], relay.ID)
		}
	}
	n.place.layout, n.place.region, n.place.regions = layout, self.Region, regions
	n.place.quorum = min(replicas/2+1, len(cluster.ActiveOf(layout.Relays(), self.ID)))
	n.choosePeers(now)
}

// choosePeers links every relay to its region's first replica, the replicas to each other, and first replicas across trunks.
// One whose disk fails keeps its place, since it still passes records on. It does not count as a copy, so the next is a replica too.
func (n *Node) choosePeers(now mono.Time) {
	if n.place.layout == nil {
		return
	}
	maps.DeleteFunc(n.place.failing, func(_ cluster.RelayID, until mono.Time) bool { return now >= until })
	if n.disk.failing(now) {
		n.noteFailing(now, n.config.Self)
	}
	chosen := map[cluster.RelayID]bool{}
	// choose goes down a region's list until so many are alive and fit, and returns how many are.
	choose := func(region, count int, fit func(cluster.RelayID) bool) (found int) {
		for _, id := range n.place.regions[region] {
			if found >= count {
				break
			}
			chosen[id] = true
			if (id == n.config.Self || !n.takePeer(now, id, region).silent) && fit(id) {
				found++
			}
		}
		return found
	}
	home, anyDisk := n.place.region, func(cluster.RelayID) bool { return true }
	disks := choose(home, replicas, n.place.saves)
	keeps := chosen[n.config.Self]
	if n.answering(home)[0] == n.config.Self {
		choose(home, len(n.place.regions[home]), anyDisk)
		for region := range n.place.regions {
			choose(region, 1, anyDisk)
		}
	}
	if disks < n.place.quorum {
		for _, region := range n.place.layout.Nearest(home)[1:] {
			disks += choose(region, n.place.quorum-disks, n.place.saves)
		}
	}
	for id, p := range n.peers.All() {
		if !chosen[id] {
			n.forgetOffers(p)
			n.peers.Delete(id)
		}
	}
	n.chooseSavers()
	n.setHistory(n.hasHistory && keeps)
	if keeps != n.place.keeps {
		n.place.keeps, n.informed, n.whole = keeps, false, false
		n.reconsider()
		for _, p := range n.peers.All() {
			n.noteListed(p)
		}
	}
}

func (n *Node) takePeer(now mono.Time, id cluster.RelayID, region int) *peer {
	if n.peers.Get(id) == nil {
		n.peers.Set(id, &peer{id: id, heardAt: now, window: newWindow()})
	}
	p := n.peers.Get(id)
	p.local, p.silent = region == n.place.region, now.Sub(p.heardAt) >= silentAfter
	return p
}

func (n *Node) noteFailing(now mono.Time, id cluster.RelayID) {
	if n.place.failing == nil {
		n.place.failing = map[cluster.RelayID]mono.Time{}
	}
	if n.place.saves(id) {
		n.tendAt = now
	}
	n.place.failing[id] = now.Add(silentAfter)
}

func (p *place) saves(id cluster.RelayID) bool { return p.failing[id] == 0 }

func (n *Node) forgetOffers(p *peer) {
	for _, r := range n.streams {
		r.setOffer(p, 0)
		if r.onFirst.peer == p {
			r.onFirst = offer{}
		}
		r.copies = slices.DeleteFunc(r.copies, func(c copyAt) bool { return c.relay == p.id })
	}
	for _, c := range n.commits.All() {
		delete(c.synced, p.id)
	}
	for len(p.window.flight) > 0 {
		n.askAgain(p.window.takeOldest())
	}
	p.version, p.told, p.whole = 0, false, false
}

func (p *place) inRegion(id cluster.RelayID) bool {
	return p.layout != nil && slices.ContainsFunc(p.layout.Regions[p.region].Relays, func(r cluster.Relay) bool { return r.ID == id })
}

// SetAway names the members to which there is no path. A terminal region offers its copies of their streams.
func (n *Node) SetAway(away []cluster.RelayID) {
	p := &n.place
	if p.layout == nil || !p.layout.Regions[p.region].Terminal || slices.Equal(p.away, away) {
		return
	}
	var freed []*localCopy
	for e := n.changes.Front(); e != nil; e = e.Next() {
		if r := copyIn(e); slices.Contains(away, r.id.Relay) && !slices.Contains(p.away, r.id.Relay) {
			freed = append(freed, r)
		}
	}
	for _, r := range freed {
		n.announce(r)
	}
	p.away = away
}

// passesOn reports whether a stream may go to a relay. A terminal region carries nothing from one trunk to another while its writer is in reach.
func (p *place) passesOn(id ID, to cluster.RelayID) bool {
	if p.layout == nil || !p.layout.Regions[p.region].Terminal || p.inRegion(to) {
		return true
	}
	writer, isMember := p.layout.Find(id.Relay)
	reader, _ := p.layout.Find(to)
	return !isMember || slices.Contains(p.away, id.Relay) || writer.Region == p.region || writer.Region == reader.Region
}

// answering lists a region's relays that are this one or a peer that is not silent, in order.
func (n *Node) answering(region int) []cluster.RelayID {
	return slices.DeleteFunc(slices.Clone(n.place.regions[region]), func(id cluster.RelayID) bool {
		p := n.peers.Get(id)
		return id != n.config.Self && (p == nil || p.silent)
	})
}

// chooseSavers takes those whose disks fail last, in case they are mended.
func (n *Node) chooseSavers() {
	p := &n.place
	p.first = n.answering(p.region)[0]
	var sound, failing []cluster.RelayID
	add := func(region int) {
		for _, id := range n.answering(region) {
			if p.saves(id) {
				sound = append(sound, id)
			} else {
				failing = append(failing, id)
			}
		}
	}
	add(p.region)
	if len(sound) < p.quorum {
		for _, region := range p.layout.Nearest(p.region)[1:] {
			add(region)
		}
	}
	savers := slices.Concat(sound, failing)
	p.savers = slices.DeleteFunc(savers[:min(replicas, len(savers))], func(id cluster.RelayID) bool { return id == n.config.Self })
}

// Tree gives the ways that records take: the region's first replica and, if that is this relay, its peers in the region and beyond.
func (n *Node) Tree() (first cluster.RelayID, near, far []cluster.RelayID) {
	for id, p := range n.peers.All() {
		switch {
		case p.silent || n.place.first != n.config.Self:
		case p.local:
			near = append(near, id)
		case n.isFirstOfItsRegion(id):
			far = append(far, id)
		}
	}
	return cmp.Or(n.place.first, n.config.Self), near, far
}

func (n *Node) isFirstOfItsRegion(id cluster.RelayID) bool {
	region := slices.IndexFunc(n.place.regions, func(relays []cluster.RelayID) bool { return slices.Contains(relays, id) })
	return len(n.place.failing) == 0 || n.answering(region)[0] == id
}
