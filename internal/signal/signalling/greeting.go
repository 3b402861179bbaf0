package signalling

import (
	"slices"
	"strings"

	"trunkline/internal/config"
	"trunkline/internal/config/cluster"
	"trunkline/protocol"
)

// The size of a failover list. It outlasts the loss of a few regions, and keeps a hello small.
const (
	nearRelays         = 8
	farRegions         = 4
	relaysPerFarRegion = 2
)

// Reload gives the clients their failover list and resume tokens again, if the cluster file has changed those.
// The session store must have been reloaded.
func (n *Node) Reload() {
	n.loadNeighbours()
	n.followKey()
	n.followNames()
	old := n.hello.Relays
	n.hello = greeting(n.config.Cluster(), n.config.Name)
	if !slices.Equal(old, n.hello.Relays) {
		n.closeReserved(refusedRegreeted)
		n.tellAll(&protocol.Message{Type: protocol.RelayList, Relay: n.hello.Relay, Relays: n.hello.Relays})
	}
}

// find returns a relay, and its place in its region.
func find(layout *cluster.Layout, name string) (cluster.Relay, int) {
	named := func(member cluster.Relay) bool { return member.Name == name }
	all := layout.Relays()
	self := all[slices.IndexFunc(all, named)]
	return self, slices.IndexFunc(layout.Regions[self.Region].Relays, named)
}

// greeting is a relay's hello. Each relay starts its picks at its own place in its region, so that
// the clients of a failed region spread over all of the next.
func greeting(c *config.Cluster, name string) protocol.Message {
	describe := func(member cluster.Relay) protocol.Relay {
		relay, _ := c.Relay(member.Name)
		url := "ws" + strings.TrimPrefix(relay.HTTP.URL, "http") + protocol.Path
		return protocol.Relay{Name: member.Name, Region: c.Layout.Regions[member.Region].Name, URL: url}
	}
	self, place := find(c.Layout, name)
	hello := protocol.Message{Type: protocol.Hello, Relay: new(describe(self)), Deflates: true, HasICEServers: len(c.ICEServers) > 0}
	regions := c.Layout.Nearest(self.Region)
	for _, region := range regions[:min(len(regions), 1+farRegions)] {
		members := c.Layout.Regions[region].Relays
		first, count := place*relaysPerFarRegion, min(len(members), relaysPerFarRegion)
		if region == self.Region {
			first, count = place+1, min(len(members)-1, nearRelays)
		}
		for i := range count {
			hello.Relays = append(hello.Relays, describe(members[(first+i)%len(members)]))
		}
	}
	return hello
}
