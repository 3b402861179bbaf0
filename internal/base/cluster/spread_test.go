package cluster

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
)

func relaysIn(count int, zoneOf func(int) int) (relays []Relay) {
	for i := range count {
		name := fmt.Sprint("east-", i+1)
		relays = append(relays, Relay{ID: IDOf(name), Name: name, Zone: fmt.Sprint(zoneOf(i))})
	}
	return relays
}

// Relays of every release must agree on that order, since it picks the replicas of rulings.
func TestOneZoneIsSpreadAsTheRingOfIDs(t *testing.T) {
	relays := relaysIn(12, func(int) int { return 0 })
	for _, from := range []RelayID{0, relays[7].ID, IDOf("west-1")} {
		got := Spread(relays, from)
		if len(got) != len(relays) || !slices.IsSortedFunc(got, func(a, b Relay) int { return cmp.Compare(a.ID-from, b.ID-from) }) {
			t.Errorf("from %d: %v", from, got)
		}
	}
}

func TestTheFirstFiveAreSpreadOverZonesAndRelays(t *testing.T) {
	for count := 5; count <= 64; count++ {
		for _, zoneOf := range []func(int) int{func(i int) int { return i % 3 }, func(i int) int { return i * 3 / count }} {
			relays, picked := relaysIn(count, zoneOf), map[RelayID]int{}
			for _, from := range relays {
				first, inZone := Spread(relays, from.ID)[:5], map[string]int{}
				for _, relay := range first {
					picked[relay.ID]++
					inZone[relay.Zone]++
					if first[0] != from || inZone[relay.Zone] > 2 || picked[relay.ID] > 8 {
						t.Fatalf("of %d, %s gets %v, and %s is picked %d times", count, from.Name, first, relay.Name, picked[relay.ID])
					}
				}
			}
		}
	}
}
