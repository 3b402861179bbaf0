package crowd

import (
	"slices"
	"testing"
	"time"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/cast"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/lab/witness"
)

func TestAnInvitationLeadsToTheNearestRelayThatRuns(t *testing.T) {
	s := &scenario.Scenario{
		Regions: []scenario.Region{{Name: "a", Relays: 3}, {Name: "far", Relays: 1}, {Name: "near", Relays: 1}},
		Trunks:  []scenario.Trunk{{Between: [2]int{0, 2}}, {Between: [2]int{2, 1}}},
		Events:  []scenario.Event{{Kind: scenario.Crash}},
	}
	s.Trunks[1].Shape.Delay = time.Millisecond
	for _, test := range []struct {
		down []string
		want []int // at three lookups
	}{
		{nil, []int{1, 2, 0}},
		{[]string{"a-2"}, []int{2, 0, 2}},
		{[]string{"a-1", "a-2", "a-3"}, []int{4, 4, 4}},
		{[]string{"a-1", "a-2", "a-3", "far-1", "near-1"}, []int{1, 1, 1}},
	} {
		c := cast.New(s)
		l, timeline := &loop{venue: newVenue(Config{}, c), collector: witness.NewCollector(c)}, audit.Timeline{}
		for _, relay := range test.down {
			timeline.Events = append(timeline.Events, audit.Event{Kind: scenario.Crash, Relay: relay, Start: 1})
		}
		l.collector.SetTimeline(timeline)
		var got []int
		for lookups := range 3 {
			got = append(got, l.lookUp(&invitation{door: 1, lookups: lookups}, 2))
		}
		if !slices.Equal(got, test.want) {
			t.Errorf("with %v down it leads to %v, want %v", test.down, got, test.want)
		}
	}
}
