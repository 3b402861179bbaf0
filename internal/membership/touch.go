package membership

import (
	"slices"

	"trunkline/internal/base/cluster"
)

// InTouch reports whether a relay may take it that nothing is decided without it. That is so while it has a path to most voters.
// It is also so while only one member is away, unless that is the only voter: a relay alone can decide and acknowledge nothing.
// away has the members of the layout to which there is no path.
func InTouch(layout *cluster.Layout, voters, away []cluster.RelayID) bool {
	reached := 0
	for _, id := range voters {
		if _, listed := layout.Find(id); listed && !slices.Contains(away, id) {
			reached++
		}
	}
	return 2*reached > len(voters) || len(away) <= 1 && reached > 0 && 2*reached == len(voters)
}

// Ceded lists the relays that one must count as away, though it reaches them. A region that refuses transit can reach two
// that are barred from each other. Its votes then count only for the one whose name comes first.
func Ceded(layout *cluster.Layout, self cluster.RelayID, barred []cluster.RelayID) (ceded []cluster.RelayID) {
	regionOf := func(id cluster.RelayID) string {
		relay, _ := layout.Find(id)
		return layout.Regions[relay.Region].Name
	}
	if !slices.ContainsFunc(barred, func(id cluster.RelayID) bool { return regionOf(id) < regionOf(self) }) {
		return nil
	}
	for _, relay := range layout.Relays() {
		if region := layout.Regions[relay.Region]; region.Terminal && region.Name != regionOf(self) {
			ceded = append(ceded, relay.ID)
		}
	}
	return ceded
}

// FirstVoters are those with which some relays found the log. They count as the voters until then.
func FirstVoters(relays []cluster.Relay) []cluster.RelayID {
	return chooseVoters(relays, func(cluster.Relay) int { return 0 })
}
