package membership

import (
	"fmt"
	"os"
	"testing"

	"trunkline/internal/base/cluster"
)

func relays(region int, zones string, name string) (all []cluster.Relay) {
	for i, zone := range zones {
		name := fmt.Sprint(name, "-", i+1)
		all = append(all, cluster.Relay{ID: cluster.IDOf(name), Name: name, Region: region, Zone: string(zone)})
	}
	return all
}

func TestASavedRosterIsLaidOverTheFile(t *testing.T) {
	state, err := os.ReadFile("testdata/roster-1.json")
	if err != nil {
		t.Fatal(err)
	}
	file := &cluster.Layout{Regions: []cluster.Region{{Name: "west"}, {Name: "east", Relays: relays(1, "aa", "east")}}, Trunks: []cluster.Trunk{{Between: [2]int{0, 1}}}}
	serving, linked := ParseRoster(state).Over(file, Member{Name: "east-1", Region: "east", Listed: true})
	describe := func(layout *cluster.Layout) (text string) {
		for _, relay := range layout.Relays() {
			text += fmt.Sprintf("%s %d%s %v, ", relay.Name, relay.Region, relay.Zone, relay.Stage)
		}
		return fmt.Sprint(text, len(layout.Trunks), layout.Departed[cluster.IDOf("west-1")])
	}
	if got := describe(serving); got != "east-1 0a active, east-3 0b active, 0 77" {
		t.Errorf("it serves with %s", got)
	}
	if got := describe(linked); got != "east-1 0a active, east-2 0a left, east-3 0b active, 0 77" {
		t.Errorf("it links to %s", got)
	}
}

func TestVotersOutlastAnyOneRegionOrZoneOfThree(t *testing.T) {
	for _, regions := range [][]string{{"aaabbbccc"}, {"aabbcc", "aabbcc"}, {"abc", "abc", "abc"}, {"abc", "abc", "abc", "abc", "abc", "abc"}} {
		layout := new(cluster.Layout)
		for i, zones := range regions {
			layout.Regions = append(layout.Regions, cluster.Region{Relays: relays(i, zones, fmt.Sprint("r", i))})
		}
		voters, counts := chooseVoters(layout.Relays(), func(cluster.Relay) int { return 0 }), map[any]int{}
		for _, id := range voters {
			voter, _ := layout.Find(id)
			counts[voter.Zone]++
			counts[voter.Region]++
			if len(voters) != maxVoters || counts[voter.Zone] > 2 || counts[voter.Region] > 2 && len(regions) > 2 {
				t.Errorf("%v has the voters %v", regions, counts)
			}
		}
	}
}
