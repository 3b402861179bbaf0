package mesh

import (
	"testing"

	"trunkline/internal/base/cluster"
)

func TestTheFirstStandbyIsInAnotherZone(t *testing.T) {
	var ranked []*Relay
	for _, zone := range "aabbc" {
		ranked = append(ranked, &Relay{Relay: cluster.Relay{Zone: string(zone)}})
	}
	for _, gateway := range append(ranked, nil) {
		order := succession(ranked, gateway)
		if len(order) != len(ranked) || order[0].Zone == order[1].Zone || gateway != nil && order[0] != gateway {
			t.Errorf("with %v as the gateway, %v and %v keep links", gateway, order[0], order[1])
		}
	}
}

func TestZonesCountOnlyIfEveryPairStatesThem(t *testing.T) {
	first, second, third, far := new(Relay), new(Relay), new(Relay), new(Relay)
	e := election{leads: true, rank: map[*Relay]uint64{first: 1, second: 2, third: 3}, pairs: []pair{
		{near: first, crossing: crossing{far: far, farPart: 1, turns: 3}},
		{near: second, crossing: crossing{far: far, farPart: 1, turns: 2}},
	}}
	if e.best().near != second || !e.hasFirstChoice() {
		t.Error("the trunk does not go to its zone")
	}
	e.pairs = append(e.pairs, pair{near: third, crossing: crossing{far: far, farPart: 1}})
	if e.best().near != first || e.hasFirstChoice() {
		t.Error("it elects otherwise than a release without zones")
	}
}

func TestTheEndsOfATrunkAreDealtToDifferentZones(t *testing.T) {
	layout := new(cluster.Layout)
	for number, name := range []string{"north", "east", "south", "west", "centre"} {
		region := cluster.Region{Name: name}
		for _, zone := range []string{"a", "b", "c"} {
			region.Relays = append(region.Relays, cluster.Relay{ID: cluster.IDOf(name + zone), Name: name + zone, Region: number, Zone: zone})
		}
		layout.Regions, layout.Trunks = append(layout.Regions, region), append(layout.Trunks, cluster.Trunk{Between: [2]int{number, (number + 1) % 5}})
	}
	var r roster
	r.load(layout)
	dealt := r.dealTrunks()
	for near := range 5 {
		next, last := (near+1)%5, (near+4)%5
		if own := dealt[[2]int{near, next}][0]; own == dealt[[2]int{next, near}][0] || own == dealt[[2]int{near, last}][0] {
			t.Errorf("zone %s has too much in %s: %v", own, r.names[near], dealt)
		}
	}
}
