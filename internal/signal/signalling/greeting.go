package signalling

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strings"

	"trunkline/internal/base/cluster"
	"trunkline/internal/config"
	"trunkline/protocol"
)

// The size of a failover list. It outlasts the loss of a few regions, and keeps a hello small.
const (
	nearRelays         = 8
	farRegions         = 4
	relaysPerFarRegion = 2
)

// moreRelays is how many others a hello names, from each region in turn, for when all of that list are dead.
const moreRelays = 32

// Reload gives the clients their failover list and resume tokens again, if the cluster file has changed those.
// The session store must have been reloaded.
func (n *Node) Reload() {
	n.loadNeighbours()
	n.followKey()
	n.followNames()
	old := n.hello
	n.hello = greeting(n.config.Cluster(), n.config.Name)
	if !slices.Equal(old.Relays, n.hello.Relays) || !slices.Equal(old.More, n.hello.More) {
		n.closeReserved(refusedRegreeted)
		n.tellAll(&protocol.Message{Type: protocol.RelayList, Relay: n.hello.Relay, Relays: n.hello.Relays, More: n.hello.More})
	}
}

// ring returns a region's relays from a place on, in a scrambled order that all relays share. Neighbours in the
// cluster file often share a rack, and like names have like ids.
func ring(region cluster.Region, first int) []cluster.Relay {
	scramble := func(relay cluster.Relay) uint64 { return rand.NewPCG(uint64(relay.ID), 0).Uint64() }
	members := slices.SortedStableFunc(slices.Values(region.Relays), func(a, b cluster.Relay) int { return cmp.Compare(scramble(a), scramble(b)) })
	first %= len(members)
	return slices.Concat(members[first:], members[:first])
}

// serving is the layout of one relay, and of those to which it may send clients.
func serving(layout *cluster.Layout, name string) *cluster.Layout {
	return layout.Only(func(relay cluster.Relay) bool {
		return relay.Stage == cluster.Active && !layout.BreaksTies(relay.ID) || relay.Name == name
	})
}

// find returns a relay, and its place in its region's ring.
func find(layout *cluster.Layout, name string) (cluster.Relay, int) {
	named := func(member cluster.Relay) bool { return member.Name == name }
	all := layout.Relays()
	self := all[slices.IndexFunc(all, named)]
	return self, slices.IndexFunc(ring(layout.Regions[self.Region], 0), named)
}

func socketURL(httpURL string) string {
	return "ws" + strings.TrimPrefix(httpURL, "http") + protocol.Path
}

// greeting is a relay's hello. Each relay starts its picks at its own place in its region, so that
// the clients of a failed region spread over all of the next.
func greeting(c *config.Cluster, name string) protocol.Message {
	layout := serving(c.Layout, name)
	describe := func(member cluster.Relay) protocol.Relay {
		relay, _ := c.Relay(member.Name)
		return protocol.Relay{Name: member.Name, Region: layout.Regions[member.Region].Name, URL: socketURL(relay.HTTP.URL)}
	}
	self, place := find(layout, name)
	hello := protocol.Message{Type: protocol.Hello, Relay: new(describe(self)), Deflates: true, HasScreenSound: true, HasBackstage: true, HasHTTPS: true, HasLanguages: true, HasICEServers: len(c.ICEServers) > 0}
	own, _ := c.Relay(name)
	hello.HasTURN = own.TURN() != ""
	var unlisted [][]cluster.Relay
	for rank, region := range layout.Nearest(self.Region) {
		members, count := ring(layout.Regions[region], place*relaysPerFarRegion), relaysPerFarRegion
		switch {
		case region == self.Region:
			members, count = ring(layout.Regions[region], place)[1:], nearRelays
		case rank > farRegions:
			count = 0
		}
		count = min(count, len(members))
		for _, member := range members[:count] {
			hello.Relays = append(hello.Relays, describe(member))
		}
		unlisted = append(unlisted, members[count:])
	}
	for turn := range moreRelays {
		for _, members := range unlisted {
			if turn < len(members) && len(hello.More) < moreRelays {
				hello.More = append(hello.More, describe(members[turn]).URL)
			}
		}
	}
	return hello
}
