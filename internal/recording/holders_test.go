package recording

import (
	"slices"
	"strings"
	"testing"

	"trunkline/internal/base/cluster"
)

func TestCopiesAreInDifferentZonesAndRegions(t *testing.T) {
	layout := &cluster.Layout{Trunks: []cluster.Trunk{{Between: [2]int{0, 1}, Delay: 90 * ms}, {Between: [2]int{0, 2}, Delay: 10 * ms}}}
	for region, name := range []string{"home", "far", "near"} {
		layout.Regions = append(layout.Regions, cluster.Region{Name: name})
		for _, place := range []string{"a1", "a2", "a3", "b1"} {
			relay := cluster.Relay{ID: cluster.IDOf(name + place), Name: name + "-" + place, Region: region, Zone: place[:1]}
			layout.Regions[region].Relays = append(layout.Regions[region].Relays, relay)
		}
	}
	layout.Regions[2].Tiebreaker = true
	if got := Choose(layout, Info{Region: "home"}, []Candidate{{Relay: layout.Relays()[0]}, {Relay: layout.Relays()[4]}, {Relay: layout.Relays()[8]}}); got[1].Region != 1 {
		t.Errorf("beside a tie-breaker it chooses %v", got)
	}
	for _, left := range []int{0, 4} {
		if got := Choose(layout, Info{Region: "home"}, []Candidate{{Relay: layout.Relays()[left]}, {Relay: layout.Relays()[8]}}); len(got) != 1 || got[0].Region == 2 {
			t.Errorf("with one region lost, it chooses %v", got)
		}
	}
	layout.Regions[2].Tiebreaker = false
	for _, test := range []struct {
		state                   State
		holders, unfit, reached string
		want                    []string
	}{
		{Live, "home-a2", "", "", []string{"home-a2", "near", "home-b1"}},
		{Ready, "home-a2 home-b1", "", "", []string{"home-a2", "near"}},
		{Ready, "far-a1 home-a2", "", "", []string{"home-a2", "far-a1"}},
		{Ready, "home-a2 home-a3", "", "home", []string{"home-a2", "home-b1"}},
		{Live, "home-b1 home-a3", "home-b1", "home", []string{"home-a3", "home-a"}},
		{Live, "", "far-a1", "far-a1", []string{"far-a1"}},
	} {
		var candidates []Candidate
		for _, relay := range layout.Relays() {
			if strings.HasPrefix(relay.Name, test.reached) {
				candidates = append(candidates, Candidate{relay, int64(1 + strings.Index(test.holders, relay.Name)), relay.Name == test.unfit})
			}
		}
		got := Choose(layout, Info{ID: test.holders, Region: "home", State: test.state}, candidates)
		if !slices.EqualFunc(got, test.want, func(r cluster.Relay, want string) bool { return strings.HasPrefix(r.Name, want) }) {
			t.Errorf("%+v: got %v", test, got)
		}
	}
}
