package faults

import (
	"net/netip"
	"testing"

	"trunkline/internal/lab/scenario"
)

func TestARelayOutsideCanOnlyCrashSilentlyAndOnce(t *testing.T) {
	silent := scenario.Event{Kind: scenario.Crash, Victim: "a-1", Silent: true}
	for i, c := range []struct {
		name    string
		events  []scenario.Event
		refused bool
	}{
		{"a-1", []scenario.Event{silent, {Kind: scenario.Drain, Victim: "a-2"}}, false},
		{"a-1", []scenario.Event{silent, silent}, true},
		{"a-1", []scenario.Event{{Kind: scenario.Crash, Victim: "a-1"}}, true},
		{"a-1", []scenario.Event{{Kind: scenario.Throttle, Group: []string{"a-1"}}}, true},
		{"a-3", nil, true},
	} {
		s := &scenario.Scenario{Regions: []scenario.Region{{Name: "a", Relays: 2}}, Events: c.events}
		if err := CheckOutside(s, map[string]netip.AddrPort{c.name: {}}); (err != nil) != c.refused {
			t.Errorf("case %d: %v", i, err)
		}
	}
}
