package cluster

import (
	"cmp"
	"slices"
)

// Spread orders relays so that any first few are in as many zones as they can be. It begins with from, if that is among
// them, and takes the zones in turn. Each relay is about as often near the front, over all from.
// With no zones, that is the ring of ids from from on. The order in which they are given does not matter.
func Spread(relays []Relay, from RelayID) []Relay {
	var zones [][]Relay
	for _, relay := range slices.SortedFunc(slices.Values(relays), func(a, b Relay) int {
		return cmp.Or(cmp.Compare(a.Zone, b.Zone), cmp.Compare(a.ID, b.ID))
	}) {
		if len(zones) == 0 || zones[len(zones)-1][0].Zone != relay.Zone {
			zones = append(zones, nil)
		}
		zones[len(zones)-1] = append(zones[len(zones)-1], relay)
	}
	if len(zones) == 0 {
		return nil
	}
	first := slices.MinFunc(relays, func(a, b Relay) int { return cmp.Compare(a.ID-from, b.ID-from) })
	own := slices.IndexFunc(zones, func(zone []Relay) bool { return zone[0].Zone == first.Zone })
	place := slices.Index(zones[own], first)
	order := make([]Relay, 0, len(relays))
	for round := 0; len(order) < len(relays); round++ {
		for i := range zones {
			if zone := zones[(own+i)%len(zones)]; round < len(zone) {
				order = append(order, zone[(place*len(zone)/len(zones[own])+round)%len(zone)])
			}
		}
	}
	return order
}
